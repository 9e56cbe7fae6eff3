Fixed. **R221: a client that came back with proof of a loss after the confirmation was refused alone.** The session served the others from older state, and no operator was told.

## Cause
A seal proves that a client was served in a term, and not how far. It was feared that any past client could stop a recovered session at will.

## Fix
The source logs a dispute, which takes the confirmation back. It does so only if the seal is of a term that a recovery cut short, no operator has accepted that loss, and the client has had no turn or claim since.
A client that lies could have done the same during that recovery, and the operator who resumes the session must bar it.

A seal over the counts would be real proof. But a headset is given its seal only at a move, so the clients that matter most would have none, and every emission would cost a hash.

## Cost
A client that was connected at a power cut, and comes back with a corrupt record, stops the session until it is barred.

## Tests
`a_client_that_objects_late_with_a_seal_stops_the_session_until_the_loss_is_accepted`, `one_that_has_no_seal_is_refused_alone`, and the case `unseen_rollback`.
