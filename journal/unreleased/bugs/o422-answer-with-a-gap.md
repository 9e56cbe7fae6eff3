*This is about commit `b38d524f`, which [was never released](../README.md).*

Fixed. **O422: a long answer with a gap passed for whole.** No release had long answers.

If the turn of one part failed, that part was dropped, and the rest came once the session was resumed. If the app had no `statite_answer_part`, it got only the end.
In both cases `answer_offset` counted every part and `answer_is_cut` was 0. The Rust and JavaScript SDKs count the parts themselves, and were right. An app in C that trusted the header, as the example does, used a body with a hole in it.

Every copy now notes that a part was missed. The app then gets the status, the headers and an empty body that is marked as cut. Dropping the whole answer was simpler, but would have left a JavaScript promise waiting for ever.
The case is `O422`.
