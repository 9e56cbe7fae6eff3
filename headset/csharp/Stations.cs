using System;
using System.Collections.Generic;
using System.IO;

namespace Statite
{
    internal enum Stage { Opening, Served, Delivering }

    /// <summary>One connection, and all that ends with it.</summary>
    internal sealed class Link
    {
        public readonly Connection Connection;
        public readonly long DialledAt;
        public readonly RecentBytes Acknowledged = new RecentBytes();
        /// <summary>What has come of the next output, and of each track's next transient output.</summary>
        public readonly MemoryStream Parts = new MemoryStream();
        public readonly Dictionary<int, MemoryStream> Pieces = new Dictionary<int, MemoryStream>();
        public Stage Stage;
        public bool HasSentOpen;
        /// <summary>From then on an output can be the cause of a silence, since <c>moved</c> may share a TLS record with it.</summary>
        public bool HasHeard;
        /// <summary>The station has said that it cannot reach the session.</summary>
        public bool IsRefused;
        /// <summary>It has refused for any reason. Only its <c>reopened</c> ends that, since a session that serves nobody still moves.</summary>
        public bool AwaitsReopened;
        /// <summary>Since when the station has had no answer from a host, if that is too long.</summary>
        public long? CutOffSince;
        /// <summary>Where a client that joins afresh is to carry on from. It counts once the client is served.</summary>
        public Message Standing;
        public long HeardAt, OpeningMs, Window, SentBytes, StuckOutputBytes, Confirmed, ConfirmedAt = Clock.LongAgo;
        /// <summary>How many of the unacknowledged inputs it has carried.</summary>
        public int Sent;

        public Link(Uri address, int turn, long now)
        {
            Connection = new Connection(address, turn);
            DialledAt = HeardAt = now;
        }
    }

    /// <summary>Keeps one connection to one of a site's stations, and decides when to give it up.</summary>
    internal sealed class Stations
    {
        /// <summary>A terminal that is silent for this long is lost.</summary>
        public const int SilenceMs = 1800;
        const int ReconnectMs = 200;
        /// <summary>On a very slow link a message takes longer than that to arrive. So the wait can grow, up to these.</summary>
        const int LongestOpeningMs = 4 * SilenceMs, LongestSilenceMs = 120000;
        /// <summary>Both waits are as at first again once messages have come without a long silence for this long.</summary>
        const int SteadyMs = 10000;
        /// <summary>Another station is tried this long before a silent one is lost, so that it can serve before a refusal is due.</summary>
        const int HeadStartMs = 1000;
        /// <summary>If the parts of an output come this far apart, the link is so slow that a longer gap is no sign of a fault.</summary>
        const int SlowPartMs = 400;
        /// <summary>A station that no host has answered for this long is taken to be cut off.</summary>
        const int CutOffMs = 450;
        /// <summary>While no station reaches the session, each is tried for this long.</summary>
        const int TurnMs = 2 * SilenceMs;

        readonly Uri[] addresses;
        /// <summary>How often each has been dialled.</summary>
        readonly ushort[] dials;
        readonly Action<Link, string> onLeft;
        /// <summary>A connection to the next station, which takes over if it opens while the present one is still in doubt.</summary>
        Link spare;
        int place;
        long dialAt, sparedAt = Clock.LongAgo, silentAt = Clock.LongAgo, allowedOpening = SilenceMs, allowedSilence = SilenceMs;

        public Stations(Uri[] addresses, Action<Link, string> onLeft)
        {
            this.addresses = addresses;
            dials = new ushort[addresses.Length];
            this.onLeft = onLeft;
        }

        /// <summary>Null between two connections.</summary>
        public Link Current { get; private set; }

        long Allowed => Current.HasHeard ? allowedSilence : allowedOpening;

        public void Watch(long now)
        {
            if (Current == null)
            {
                if (now >= dialAt) Current = Dial(place, now);
                return;
            }
            if (now - Current.HeardAt >= SilenceMs) silentAt = now;
            if (Current.Connection.Failure != null) Leave(now, Current.Connection.Failure);
            else if (now - Current.HeardAt >= Allowed)
            {
                AllowLongerSilence(now);
                Leave(now, "the terminal is silent");
            }
            else if (addresses.Length > 1) TryTheNext(now);
        }

        public void OnHeard(long now)
        {
            if (Current.Parts.Length > 0 && now - Current.HeardAt >= SlowPartMs)
            {
                allowedSilence = Math.Max(allowedSilence, 2 * SilenceMs);
                silentAt = now;
            }
            Current.HeardAt = now;
            Current.HasHeard = true;
            if (now - silentAt >= SteadyMs) allowedOpening = allowedSilence = SilenceMs;
        }

        public void OnAlive(long now, long unansweredMs)
        {
            Current.CutOffSince = unansweredMs >= CutOffMs ? now - unansweredMs : (long?)null;
            // This station works, so its next fault is a new one.
            if (Current.Stage != Stage.Opening && !IsInDoubt(now)) sparedAt = Clock.LongAgo;
        }

        public void Leave(long now, string why, Link successor = null)
        {
            Link left = Current;
            HangUp();
            Current = successor;
            place = (place + 1) % addresses.Length;
            // The pause keeps a client from dialling without rest while every station is down.
            dialAt = now + (addresses.Length > 1 && left.Stage != Stage.Opening ? 0 : ReconnectMs);
            onLeft(left, why);
        }

        public void HangUp()
        {
            Current?.Connection.Close();
            Current = null;
            DropSpare();
        }

        Link Dial(int station, long now) => new Link(addresses[station], dials[station]++, now);

        bool IsSilent(long now) => now - Current.HeardAt >= Allowed - HeadStartMs;

        bool IsInDoubt(long now) => IsSilent(now) || Current.IsRefused || Current.CutOffSince != null;

        /// <summary>The present connection is kept until the next station answers, since that may be the one that is down.</summary>
        void TryTheNext(long now)
        {
            if (!IsInDoubt(now) || spare?.Connection.Failure != null) DropSpare();
            else if (spare != null && spare.Connection.HasOpened)
            {
                if (IsSilent(now)) AllowLongerSilence(now);
                Link successor = spare;
                spare = null;
                successor.HeardAt = now;
                Leave(now, "the other station has answered first", successor);
            }
            else if (now - sparedAt >= TurnMs)
            {
                DropSpare();
                spare = Dial((place + 1) % addresses.Length, now);
                sparedAt = now;
            }
        }

        void DropSpare()
        {
            spare?.Connection.Close();
            spare = null;
        }

        /// <summary>A connection is being left for its silence. If that hid its opening or its first output, the next needs more time.</summary>
        void AllowLongerSilence(long now)
        {
            if (Current.Stage == Stage.Delivering) return;
            if (Current.HasHeard) allowedSilence = Math.Min(2 * allowedSilence, LongestSilenceMs);
            else allowedOpening = Math.Min(2 * allowedOpening, LongestOpeningMs);
            silentAt = now;
        }
    }
}
