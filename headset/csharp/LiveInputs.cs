using System;
using System.Collections.Generic;
using System.Linq;

namespace Statite
{
    /// <summary>Inputs with a lifetime. They wait here without numbers, and are numbered only as they can be sent.</summary>
    internal sealed class LiveInputs
    {
        const int MostBytes = 16 << 20;
        /// <summary>An input of over this size would delay others noticeably.</summary>
        const int SmallBytes = 2 << 10;

        sealed class Input
        {
            public long Ticket, StaleAfter, Bytes;
            public Queue<byte[]> Parts;
            public bool IsDependent;
        }

        sealed class Track
        {
            public readonly Queue<Input> Waiting = new Queue<Input>();
            public Input Begun;
            /// <summary>The track with the fewest sent goes next.</summary>
            public long WaitingBytes, SentBytes;
            /// <summary>The last input to stop waiting was dropped.</summary>
            public bool HasGap;

            public Input Next => Begun ?? (Waiting.Count > 0 ? Waiting.Peek() : null);

            public bool StartsWithUseless(long now) =>
                Waiting.Count > 0 && (now > Waiting.Peek().StaleAfter || (Waiting.Peek().IsDependent && HasGap));

            public Input TakeWaiting(bool isDropped)
            {
                WaitingBytes -= Waiting.Peek().Bytes;
                HasGap = isDropped;
                return Waiting.Dequeue();
            }
        }

        readonly Track[] tracks = Enumerable.Range(0, Wire.Tracks).Select(_ => new Track()).ToArray();
        readonly Pacing small = new Pacing(32 << 10, 100), large = new Pacing(16 << 10, 1);
        /// <summary>What the last track to go had sent. One that has been idle starts from there.</summary>
        long round;
        long lastTicket;

        /// <summary>A client that carries on from another cannot know whether that dropped its last input.</summary>
        public void StartWithGaps() => Array.ForEach(tracks, it => it.HasGap = true);

        /// <summary>Each ticket with the number of its last part, or with 0 if it has been dropped.</summary>
        public readonly Queue<(long Ticket, long Input)> Outcomes = new Queue<(long, long)>();

        public long Add(byte[][] parts, long staleAfter, int number, bool isDependent)
        {
            Track track = tracks[number];
            long bytes = parts.Sum(it => (long)Wire.Cost(it));
            track.Waiting.Enqueue(new Input
            {
                Ticket = ++lastTicket, Parts = new Queue<byte[]>(parts), Bytes = bytes, StaleAfter = staleAfter, IsDependent = isDependent,
            });
            track.WaitingBytes += bytes;
            track.SentBytes = Math.Max(track.SentBytes, round);
            while (tracks.Sum(it => it.WaitingBytes) > MostBytes) DropFirstOf(tracks.OrderBy(it => it.WaitingBytes).Last());
            return lastTicket;
        }

        public void DropUseless(long now)
        {
            foreach (Track track in tracks)
                while (track.StartsWithUseless(now)) DropFirstOf(track);
        }

        /// <summary>A part that may be sent now, as input number <paramref name="input"/>, or null.</summary>
        public byte[] Take(long now, long input)
        {
            DropUseless(now);
            Track track = null;
            foreach (Track each in tracks)
                if (each.Next != null && each.SentBytes < (track?.SentBytes ?? long.MaxValue) && PacingOf(each.Next).HasRoom(now)) track = each;
            return track == null ? null : TakePart(track, now, input);
        }

        /// <summary>For a client that is ending: drops all that wait, and returns the next part of any that has begun, or null.</summary>
        public byte[] TakeRest(long now, long input)
        {
            DropUseless(long.MaxValue);
            Track track = tracks.FirstOrDefault(it => it.Begun != null);
            return track == null ? null : TakePart(track, now, input);
        }

        public void OnAcknowledged(long now, long through)
        {
            small.OnAcknowledged(now, through);
            large.OnAcknowledged(now, through);
        }

        byte[] TakePart(Track track, long now, long input)
        {
            Input whole = track.Begun ?? track.TakeWaiting(false);
            byte[] part = whole.Parts.Dequeue();
            PacingOf(whole).OnSent(now, input, Wire.Cost(part));
            round = Math.Max(round, track.SentBytes);
            track.SentBytes += Wire.Cost(part);
            track.Begun = whole.Parts.Count > 0 ? whole : null;
            if (track.Begun == null) Outcomes.Enqueue((whole.Ticket, input));
            return part;
        }

        Pacing PacingOf(Input input) => input.Bytes > SmallBytes ? large : small;

        void DropFirstOf(Track track) => Outcomes.Enqueue((track.TakeWaiting(true).Ticket, 0));
    }
}
