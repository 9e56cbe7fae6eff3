Fixed. **O2663: after a handover, the JavaScript and C# clients said that a suspended session served.** A new input then waited with no word.

Found by a model that read the clients. It took a suspended session, and its next planned handover.

- **Cause.** Both clients took every `moved` for service, as the manual invited. A halted source has new terms too, and the terminal did not repeat a refusal that was still in force.
- **Fix.** In both clients only `reopened`, or a new connection, ends a refusal that the terminal gave. The terminal repeats a refusal that waits for an operator after each `moved`, for customers' own clients.
- **Left alone.** Other refusals are not repeated. The first message of a new source usually comes just before service, so an `unreachable` would be told twice in most outages.
- **Cost.** One message for each move of a suspended session.

    audit/cases/run O2663
