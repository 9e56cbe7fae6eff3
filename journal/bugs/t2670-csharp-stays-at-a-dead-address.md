Fixed. **T2670: the C# client never got past a silent first address of a station's name.** It was not served in 45 s. It was also reported as T2722.

Found by two models, on real processes at `58693543`.

- **Cause.** It blocked on each address in turn. The connection was given up within 7.2 s, and the next began with the same address.
- **Fix.** It dials the next address after 250 ms, beside the first (RFC 8305). Each connection also begins with another address, since a frozen machine accepts connections and would win every race.
- **Cost.** A thread for each address, while it is dialled.
- **Left alone.** The JavaScript client cannot choose among a name's addresses. Give it each station's own name.

    audit/cases/run T2670
