using System.Diagnostics;

namespace Statite
{
    /// <summary>Times in milliseconds.</summary>
    internal sealed class Clock
    {
        public const long LongAgo = long.MinValue / 2;
        /// <summary>Updates that are this far apart were held up by the program itself.</summary>
        const int AbsentMs = 1100;

        readonly Stopwatch watch = Stopwatch.StartNew();
        long tickedAt, excused;

        /// <summary>Only one absence is left out until this is set again, so a program that is always busy still learns of an outage.</summary>
        public bool MayExcuse = true;

        public long Real => watch.ElapsedMilliseconds;

        /// <summary>Leaves out the time in which the program was busy or suspended, which says nothing of the session.</summary>
        public long Tick()
        {
            long now = Real;
            if (MayExcuse && now - tickedAt >= AbsentMs)
            {
                excused += now - tickedAt;
                MayExcuse = false;
            }
            tickedAt = now;
            return now - excused;
        }
    }
}
