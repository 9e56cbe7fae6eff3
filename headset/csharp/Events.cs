namespace Statite
{
    public struct Refusal
    {
        /// <summary>One of those in docs/terminal-protocol.md, and a sentence for people.</summary>
        public string Reason, Message;
        /// <summary>How far this client's inputs are known to be saved.</summary>
        public long SavedThrough;
        /// <summary>If false, the session object has closed.</summary>
        public bool CanReopen;
    }

    public struct FailedInput
    {
        public long Input;
        public string Message;
        /// <summary>It left no trace. Otherwise any part of its work may have been done, or may yet be.</summary>
        public bool IsUndone;
    }

    /// <summary>Where a client that joins afresh carries on from.</summary>
    public struct Standing
    {
        public long Acknowledged, Outputs;
        /// <summary>Null unless the client had been removed. Every output after <see cref="MissedAfter"/> was then dropped.</summary>
        public string RemovedBecause;
        public long MissedAfter;
    }

    public struct Transient
    {
        public int Track;
        /// <summary>Its number on the track, and how many lie between that and the last that came.</summary>
        public long Number, Missed;
        public byte[] Payload;
    }
}
