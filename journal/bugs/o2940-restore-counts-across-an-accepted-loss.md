Fixed. **O2940: after an accepted loss, `restore` said that the original had acknowledged nothing after the save, although it had acknowledged 25 inputs.**

Found by a model, by reading the code, and shown on real processes. A session is saved, goes back to earlier backups, and takes new inputs. The save is then restored.

## Cause
`Shortfall::find` subtracted the save's totals from the original's, although they were of different histories. The inputs that were lost hid as many new ones.

## Fix
The original's totals now come with its crew, and count only if `Crew::has_loss_after` the save's last recovery is false. Otherwise the command says that what is missing cannot be known. The totals of a later owner, and those that `resume` prints, had the same mistake.
The first plan was a new field in `Progress`. But tombstones and statuses already have the crew, so this works for version 6 too.

## Cost
After any accepted loss, a restore of an earlier save gives no number.

## Test
`audit/cases/run O2940`
