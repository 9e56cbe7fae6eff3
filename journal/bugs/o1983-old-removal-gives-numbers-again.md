Fixed. **O1983: a client that an earlier release had removed got output numbers a second time when it joined afresh.** No release had this. After a power cut, its old process then disputed the log.

A second reading found it, and it was confirmed on real processes. That release kept no count of a removed client's outputs, and zero was assumed. [They now begin beyond any that a stream can have reached](../live-data.md#joining-afresh-after-a-removal).
The test is `a_client_whose_stream_was_not_recorded_is_given_no_number_again`.
