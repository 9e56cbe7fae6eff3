using System;
using System.Collections.Generic;

namespace Statite
{
    /// <summary>How many bytes have lately been acknowledged.</summary>
    internal sealed class RecentBytes
    {
        readonly Queue<(long At, int Bytes)> acknowledgements = new Queue<(long, int)>();
        long total;

        public void Add(long now, int bytes)
        {
            acknowledgements.Enqueue((now, bytes));
            total += bytes;
        }

        /// <summary>Earlier ones are forgotten.</summary>
        public long Since(long time)
        {
            while (acknowledgements.Count > 0 && acknowledgements.Peek().At < time) total -= acknowledgements.Dequeue().Bytes;
            return total;
        }
    }

    /// <summary>
    /// How much live input may be sent: what was acknowledged in the last round trip, and a little more. Only that little
    /// can then be queued ahead of another input, however large the buffers on the way are.
    /// </summary>
    internal sealed class Pacing
    {
        /// <summary>A stream that is full times its round trip this often, or after this many of them.</summary>
        const int MeasureMs = 1000, MeasureRoundTrips = 8;

        readonly Queue<(long Input, int Bytes, long At, bool IsFirst)> underWay = new Queue<(long, int, long, bool)>();
        readonly RecentBytes arrived = new RecentBytes();
        readonly int queueBytes, queueMs;
        long bytesUnderWay, roundTripMs, measuredAt = Clock.LongAgo;
        /// <summary>All must arrive, so that the next input times the path, which may have become longer.</summary>
        bool isDraining;

        /// <summary>The slowest link's queue may hold so many bytes, and what it carries in so long.</summary>
        public Pacing(int queueBytes, int queueMs)
        {
            this.queueBytes = queueBytes;
            this.queueMs = queueMs;
        }

        public bool HasRoom(long now)
        {
            bool isFull = bytesUnderWay >= arrived.Since(now - roundTripMs - queueMs) + queueBytes;
            isDraining |= isFull && now - measuredAt > Math.Max(MeasureMs, MeasureRoundTrips * roundTripMs);
            return !isFull && !isDraining;
        }

        public void OnSent(long now, long input, int bytes)
        {
            underWay.Enqueue((input, bytes, now, underWay.Count == 0));
            bytesUnderWay += bytes;
        }

        public void OnAcknowledged(long now, long through)
        {
            while (underWay.Count > 0 && underWay.Peek().Input <= through)
            {
                var sent = underWay.Dequeue();
                if (sent.IsFirst) measuredAt = now;
                // The timed input may have met a stall. The margin leaves room for jitter.
                roundTripMs = sent.IsFirst ? now - sent.At : Math.Min(roundTripMs, (now - sent.At) * 5 / 4);
                arrived.Add(now, sent.Bytes);
                bytesUnderWay -= sent.Bytes;
            }
            isDraining &= underWay.Count > 0;
        }
    }
}
