Fixed. **T2651: a suspended JavaScript app with no `closing` cannot be closed, for a reason that is false.**

A model found it. The close stopped at `unsaved`, because "its app has not had its last turn".

## Cause
The module is QuickJS, and exports `statite_closing` whenever the manifest has `services`. Only the script, which is loaded later, shows whether anything is behind that.

## Options
| Option | Verdict |
|---|---|
| Export it only with `closing_time` | An app that follows the manual would lose its last turn in silence |
| Search the script when building | Changing the script is promised to need no compilation, and a bundler may run later |
| A host call, or a new handler | Hosts of version 6 would refuse the module during an upgrade of the cluster |
| **A byte in the app's memory** | Chosen. Its address is an exported global, which older hosts ignore |

## Fix
The runtime sets the byte once `main.js` has loaded without `closing`. A close that cannot run the app logs `Note::NoLastTurn`, at which each copy reads the byte. An app that never loaded still counts as wanting the turn.

## Cost
A note of version 7. A project gets the fix with a new copy of the SDK.

## Tests
`audit/cases/javascript/js_owes_a_last_turn_that_it_lacks.py`, and `an_app_can_decline_its_last_turn_in_any_turn`.
