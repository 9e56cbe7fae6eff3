# Is K2745's unit test as strict as its case?

A model that did not write `34297772` read it. That commit made the case advisory, and added a unit test that was expected to fail.

**As a mark of the open bug it was as strict, and as a test of a fix it was weaker.** No limit, workload or demand of the case changed, and the case still ran.

- The unit test gave the checker the history that the case needs luck for: a refusal after 1.8 s, and then two late answers 2.9 s apart. It failed for the bug's own reason, in every run, and would have failed CI once the verdict changed.
- It called `AbruptLoss` directly. The record had no event for a reopening, so this history was also that of a client which reopened and then met a real silence. The test could not tell the two apart.
  A checker that never ended a refusal would have satisfied it, and so would a fix that the lab never fed.

Both gaps are closed with [the fix](../bugs/k2745-refused-client-is-called-untold.md): the case gates CI again, and a second unit test demands the verdict for four histories in which the client is not known to be still refused. The same model wrote that fix, so this page does not check it.
