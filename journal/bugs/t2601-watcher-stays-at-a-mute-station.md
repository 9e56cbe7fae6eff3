Fixed. **T2601: a headset that watched transient outputs stayed at a station that no host heard, and was refused.**

Found by a model that checked clients' records. It took a cut of one station's way up.

- **Cause.** `Client::handle` took every message but `Emit` for an answer to a hello. Transient outputs come unasked, so `unanswered_ms` stayed low.
- **Fix.** It lists the three messages that do answer a hello, so a new kind of message is no answer by default. It costs nothing.

    audit/cases/run T2601
