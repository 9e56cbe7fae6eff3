Fixed. **O2669: a client that carried on from a position sent a frame that depended on a dropped one.**

Found by a model that read the clients. It took a close in mid-stream.

- **Cause.** Whether a track's last item was dropped is not in the position, and a new client assumed that it was not.
- **Fix.** In all three clients, one that carries on from a position or joins afresh starts each track with a gap. A client's very first item is still sent, even if it is marked as dependent, since programs may rely on that.
- **The simulator** forgot the drop at a restart too. It now demands that such a frame is dropped, where it demanded that it is sent.
- **Cost.** After a restart, dependent frames are dropped until the next key frame, even if none had been.

    audit/cases/run O2669
