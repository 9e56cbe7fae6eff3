Fixed. **O2688: another operator's revocation or `apply` undid a confirmed change of `[services]` or `[apps]`.** A running session's next order then went to the service's old address.

Found by a model that read the operator's commands. It took two overlapping `apply` commands, or one revocation that was made while no host, or only a minority, answered.

- **Cause.** Only the sky and the addresses counted as the layout, which a change reserves on a majority and a rival cannot replace. Three places listed those two fields, and the two tables that came later were in none of them. This was O81 and O82 again.
- **Fix.** `ClusterFile::with_layout_of` lists the fields that are local or merged, and the layout is all the rest. The three places call it, so the next table is protected without a thought.
- **Rejected.** An origin of their own for each table would let two operators change the sky and a service at once. It needs a second reservation, and would again protect only what is listed.
- **Cost.** A change of these tables needs a majority of the hosts. No format changes.
- **Left alone.** While rival versions are in force, `58693543` takes these tables from the one with the highest number, and this build from the one with the latest layout. One `apply` signs them into one, so the changelog asks for that before the upgrade. The signed comment still says "the sky and the addresses", since that release parses it.

    audit/cases/run O2688
