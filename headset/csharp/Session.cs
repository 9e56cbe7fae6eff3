using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;

namespace Statite
{
    /// <summary>
    /// A client of one session, as docs/terminal-protocol.md describes. It numbers inputs, keeps them until they are
    /// acknowledged, connects again by itself, and delivers outputs once and in order.
    /// Use it from one thread, and call <see cref="Update"/> in every frame. Events are raised only from there.
    /// </summary>
    public sealed class Session
    {
        const int MostKeptBytes = 64 << 20;
        /// <summary>A session can compare only this many inputs with their repeats on a new connection.</summary>
        const int MostUnacknowledged = 65536;
        /// <summary>A new connection is served only once it has answered a ping, and that answer waits behind its inputs.</summary>
        const int OpeningWindow = 2 << 10;
        /// <summary>Confirmations wait behind inputs too. So this much may be under way, and what was acknowledged in this time.</summary>
        const int LeastUnderWay = 64 << 10, QueueMs = 1000;
        /// <summary>A connection is given up once this much output has come while its confirmations were stuck behind inputs.</summary>
        const int MostStuckOutputBytes = 8 << 20;
        /// <summary>A confirmation is repeated while an output is arriving, since the terminal's pings wait behind that.</summary>
        const int ConfirmMs = 50, RepeatConfirmMs = 500;
        /// <summary>No live input is sent while others have waited this long for any acknowledgement.</summary>
        const int StalledMs = 500;
        const int FramesInAnUpdate = 4096;

        readonly Clock clock = new Clock();
        readonly LiveInputs live = new LiveInputs();
        readonly Stations stations;
        readonly Position position;
        readonly int[] tracks;
        readonly bool mayJoinAfresh;
        string token;
        long now, term, keptBytes;
        /// <summary>Since when inputs have waited without an acknowledgement.</summary>
        long waitingSince;
        /// <summary>Since when there has been no service, if a terminal was lost meanwhile. The next one cannot know that.</summary>
        long? unservedSince;
        /// <summary>The last input that was waiting then. Only its acknowledgement ends the wait.</summary>
        long awaited;
        /// <summary>The wait began with a silence of the present connection, so its next message can end it.</summary>
        bool awaitsMessage;
        bool isRefused, isCongested;

        /// <param name="addresses">A terminal's address, or those of a site's stations. The first is tried first.</param>
        /// <param name="position">What <see cref="Close"/> returned, to carry on from there. It is used up.</param>
        /// <param name="tracks">Those whose transient outputs are wanted.</param>
        /// <param name="afresh">Without a position, carry on from the session's own record of this client.</param>
        public Session(IEnumerable<string> addresses, string token, Position position = null, int[] tracks = null, bool afresh = false)
        {
            Uri[] uris = addresses.Select(it => new Uri(it)).ToArray();
            if (uris.Length == 0 || uris.Any(it => it.Scheme != "ws" && it.Scheme != "wss"))
                throw new ArgumentException("give one or more addresses, such as wss://NAME:7443/v1/session", nameof(addresses));
            this.tracks = (tracks ?? new int[0]).Select(Wire.CheckedTrack).ToArray();
            this.position = position ?? new Position();
            TakeToken(token);
            mayJoinAfresh = afresh;
            if (position != null) live.StartWithGaps();
            keptBytes = this.position.Unacknowledged.Sum(it => (long)Wire.Cost(it));
            stations = new Stations(uris, OnLeft);
            long unserved = UnixTime - this.position.UnservedSince;
            // The time in which no client ran says nothing of the hosts. After this long, nor does the wait before it.
            if (unserved < 2 * Stations.SilenceMs) BeginWait(-this.position.UnservedMs);
        }

        /// <summary>The session serves this client, for the first time or after a refusal or a lost terminal.</summary>
        public event Action Serving;
        /// <summary>With <c>afresh</c>, before any other news of the session.</summary>
        public event Action<Standing> JoinedAfresh;
        /// <summary>The host that serves the session now, and its term.</summary>
        public event Action<long, long> Moved;
        /// <summary>Inputs up to this one will never be lost.</summary>
        public event Action<long> Acknowledged;
        /// <summary>An output's number, and its payload.</summary>
        public event Action<long, byte[]> Output;
        public event Action<Transient> TransientOutput;
        public event Action<FailedInput> InputFailed;
        /// <summary>The app has been handling this acknowledged input for 10 s, or has finished with such an input.</summary>
        public event Action<long> InputPending, InputSettled;
        /// <summary>A live input's ticket, and the number of its last part. Its parts are ordinary inputs from now on.</summary>
        public event Action<long, long> LiveSent;
        /// <summary>No part of the live input with this ticket has been sent, or will be.</summary>
        public event Action<long> LiveDropped;
        public event Action<bool> Congested;
        public event Action<Refusal> Refused;
        /// <summary>Why the terminal is gone. Inputs are kept, and it is dialled again.</summary>
        public event Action<string> Disconnected;
        /// <summary>The code and message of a terminal that will not serve this client. This object has closed.</summary>
        public event Action<string, string> Failed;

        public bool IsClosed { get; private set; }

        /// <summary>How many inputs await acknowledgement.</summary>
        public int Pending => position.Unacknowledged.Count;

        static long UnixTime => DateTimeOffset.UtcNow.ToUnixTimeMilliseconds();

        /// <summary>A position with inputs in it is a record, even if it has never been served.</summary>
        bool IsAfresh => mayJoinAfresh && !position.IsServed && Pending == 0;

        long NextInput => position.Acknowledged + Pending + 1;

        /// <summary>Returns the input's number. Null means that 64 MiB await acknowledgement, or that it has yet to join afresh.</summary>
        public long? Send(byte[] payload)
        {
            EnsureOpen();
            byte[] copy = Wire.CheckedCopy(payload);
            if (keptBytes >= MostKeptBytes || IsAfresh) return null;
            long number = Keep(copy);
            SendKept();
            return number;
        }

        /// <summary>
        /// Queues an input that is dropped if it cannot be sent in time, and that never delays <see cref="Send"/>'s. Each part is
        /// an input for the app, and either all are sent or none. Returns a ticket, which an event will name.
        /// </summary>
        /// <param name="isDependent">It is dropped if the one before it on its track was.</param>
        public long SendLive(IEnumerable<byte[]> parts, TimeSpan lifetime, int track = 0, bool isDependent = false)
        {
            EnsureOpen();
            byte[][] copies = parts.Select(Wire.CheckedCopy).ToArray();
            if (copies.Length == 0) throw new ArgumentException("a live input needs at least one part", nameof(parts));
            if (lifetime <= TimeSpan.Zero) throw new ArgumentOutOfRangeException(nameof(lifetime), "it must be positive");
            long ticket = live.Add(copies, clock.Real + (long)lifetime.TotalMilliseconds, Wire.CheckedTrack(track), isDependent);
            SendAll();
            return ticket;
        }

        /// <summary>Goes on with a newer token for the same client, without a pause. Call it before the old one expires.</summary>
        public void Renew(string newToken)
        {
            TakeToken(newToken);
            if (stations.Current?.HasSentOpen == true) stations.Current.Connection.Send($"{{\"type\":\"renew\",\"token\":{Wire.Quote(token)}}}");
        }

        /// <summary>It may be called again, also after a final refusal. One more <see cref="Update"/> reports the last live inputs.</summary>
        public Position Close()
        {
            if (IsClosed) return position;
            IsClosed = true;
            now = clock.Tick();
            stations.HangUp();
            for (byte[] part; (part = live.TakeRest(clock.Real, NextInput)) != null;) Keep(part);
            position.UnservedMs = now - (unservedSince ?? waitingSince);
            position.UnservedSince = isRefused || Pending == 0 ? 0 : UnixTime - position.UnservedMs;
            return position;
        }

        /// <summary>Handles what has arrived, and sends what is due. It never blocks.</summary>
        public void Update()
        {
            now = clock.Tick();
            for (int count = 0; count < FramesInAnUpdate && stations.Current != null; count++)
            {
                Link link = stations.Current;
                if (!link.Connection.TryTake(out Frame frame)) break;
                OnHeard();
                if (IsClosed) break;
                if (frame.Kind == FrameKind.Text) OnControl(link, Message.Parse(frame.Bytes));
                else OnData(link, frame.Bytes);
            }
            if (!IsClosed) stations.Watch(now);
            if (stations.Current != null) Attend(stations.Current);
            SendAll();
            if (!IsClosed && !isRefused && now - unservedSince >= Stations.SilenceMs) ReportUnreachable();
            while (live.Outcomes.Count > 0)
            {
                var outcome = live.Outcomes.Dequeue();
                if (outcome.Input == 0) LiveDropped?.Invoke(outcome.Ticket);
                else LiveSent?.Invoke(outcome.Ticket, outcome.Input);
            }
        }

        /// <summary>A session cannot tell another's waiting inputs from this client's, and would run them.</summary>
        void TakeToken(string token)
        {
            string holder = Wire.HolderOf(token ?? throw new ArgumentNullException(nameof(token)));
            position.Holder = position.Holder ?? holder;
            if (holder != null && holder != position.Holder)
                throw new ArgumentException($"the token is for {holder}, and the position for {position.Holder}", nameof(token));
            this.token = token;
        }

        void EnsureOpen()
        {
            if (IsClosed) throw new InvalidOperationException("the session is closed");
        }

        long Keep(byte[] payload)
        {
            if (Pending == 0) waitingSince = now = clock.Tick();
            keptBytes += Wire.Cost(payload);
            position.Unacknowledged.Add(payload);
            return position.Acknowledged + Pending;
        }

        void Attend(Link link)
        {
            if (!link.HasSentOpen && link.Connection.HasOpened) Open(link);
            bool isSilent = link.Stage != Stage.Opening && now - link.HeardAt >= Stations.SilenceMs;
            if (isSilent && !isRefused && unservedSince == null)
            {
                BeginWaitAtSilenceOf(link);
                awaitsMessage = true;
            }
            bool isNew = link.Confirmed < position.Outputs, isArriving = isSilent || link.Parts.Length > 0;
            if (link.Window == 0 || !(isNew || isArriving) || now - link.ConfirmedAt < (isNew ? ConfirmMs : RepeatConfirmMs)) return;
            link.Confirmed = position.Outputs;
            link.ConfirmedAt = now;
            link.Connection.Send($"{{\"type\":\"confirm\",\"through\":{position.Outputs}}}");
        }

        void Open(Link link)
        {
            link.HasSentOpen = clock.MayExcuse = true;
            string resume = !position.IsServed ? "null" :
                $"{{\"acknowledged\":{position.Acknowledged},\"outputs\":{position.Outputs}," +
                $"\"digest\":{Wire.Quote(position.Digest)},\"seal\":{Wire.Quote(position.Seal)}" + "}";
            link.Connection.Send(
                $"{{\"type\":\"open\",\"token\":{Wire.Quote(token)},\"resume\":{resume},\"afresh\":{(IsAfresh ? "true" : "false")}," +
                $"\"tracks\":[{string.Join(",", tracks)}],\"output_parts\":true,\"confirms\":true}}");
        }

        void SendAll()
        {
            bool isStalled = Pending > 0 && now - waitingSince > StalledMs;
            bool isServed = stations.Current?.Stage > Stage.Opening && !isRefused && !isCongested && !isStalled;
            for (byte[] part; SendKept() && isServed && (part = live.Take(clock.Real, NextInput)) != null;) Keep(part);
            live.DropUseless(clock.Real);
        }

        /// <summary>
        /// Returns whether all are sent, and there is room for another.
        /// Before its first <c>moved</c> a client sends nothing, so that opening as a new client again is always truthful.
        /// </summary>
        bool SendKept()
        {
            Link link = stations.Current;
            if (link == null || !position.IsServed) return false;
            long window = Math.Min(link.Window, LimitOf(link));
            while (link.SentBytes < window && link.Sent < MostUnacknowledged)
            {
                if (link.Sent == Pending) return true;
                byte[] payload = position.Unacknowledged[link.Sent];
                if (link.Stage == Stage.Opening && link.SentBytes + Wire.Cost(payload) > OpeningWindow) break;
                link.SentBytes += Wire.Cost(payload);
                link.Connection.Send(Wire.Input(position.Acknowledged + ++link.Sent, payload));
            }
            return false;
        }

        /// <summary>Opening takes several round trips. Counting over that time too lets the limit grow on a link of any length.</summary>
        long LimitOf(Link link) => LeastUnderWay + link.Acknowledged.Since(now - QueueMs - link.OpeningMs);

        void OnHeard()
        {
            stations.OnHeard(now);
            clock.MayExcuse = true;
            bool endsWait = awaitsMessage && Pending == 0;
            awaitsMessage = false;
            if (endsWait) EndWait();
        }

        void OnLeft(Link link, string why)
        {
            awaitsMessage = false;
            if (unservedSince == null) BeginWaitAtSilenceOf(link);
            Disconnected?.Invoke(why);
        }

        void BeginWaitAtSilenceOf(Link link) =>
            BeginWait(Math.Min(link.CutOffSince ?? link.HeardAt, Pending > 0 ? waitingSince : long.MaxValue));

        void BeginWait(long since)
        {
            unservedSince = since;
            awaited = position.Acknowledged + Pending;
        }

        void EndWait()
        {
            bool wasReported = unservedSince != null && isRefused;
            unservedSince = null;
            if (wasReported) OnService();
        }

        void OnService()
        {
            if (stations.Current?.AwaitsReopened == true) return;
            isRefused = false;
            Serving?.Invoke();
        }

        void ReportUnreachable()
        {
            isRefused = true;
            awaited = 0;
            Refused?.Invoke(new Refusal
            {
                Reason = "unreachable", SavedThrough = position.Acknowledged, CanReopen = true,
                Message = "the terminal was lost, and the session has not served this client since",
            });
        }

        void OnControl(Link link, Message message)
        {
            switch (message.Text("type"))
            {
                case "opened":
                    link.Window = message.Number("window");
                    link.OpeningMs = now - link.DialledAt;
                    // Each connection starts without congestion, and is told only of changes.
                    SetCongested(false);
                    break;
                case "position":
                    link.Standing = message;
                    break;
                case "moved":
                    OnMoved(link, message);
                    break;
                case "acknowledged":
                    OnAcknowledged(link, message.Number("through"));
                    break;
                case "failed":
                    InputFailed?.Invoke(
                        new FailedInput { Input = message.Number("input"), Message = message.Text("message"), IsUndone = message.Flag("undone") });
                    break;
                case "pending":
                    OnPending(message.Number("input"));
                    break;
                case "settled":
                    OnSettled(message.Number("first"), message.Number("last"));
                    break;
                case "echo":
                    link.Connection.Send($"{{\"type\":\"echo\",\"id\":{message.Number("id")}" + "}");
                    break;
                case "alive":
                    stations.OnAlive(now, message.Number("unanswered_ms"));
                    break;
                case "congested":
                    SetCongested(message.Flag("congested"));
                    break;
                case "refused":
                    OnRefused(link, message);
                    break;
                case "reopened":
                    link.IsRefused = link.AwaitsReopened = false;
                    OnService();
                    break;
                case "error":
                    OnError(message.Text("code"), message.Text("message"));
                    break;
            }
        }

        void OnMoved(Link link, Message message)
        {
            position.IsServed = true;
            position.Seal = message.Text("seal");
            link.IsRefused = false;
            if (link.Stage == Stage.Opening) link.Stage = Stage.Served;
            if (Pending == 0 || isRefused) unservedSince = null;
            if (link.Standing != null) TakeStanding(link);
            if (message.Number("term") > term)
            {
                term = message.Number("term");
                Moved?.Invoke(message.Number("host"), term);
            }
            if (!IsClosed) OnService();
        }

        void TakeStanding(Link link)
        {
            Message standing = link.Standing, missed = standing.Object("missed");
            link.Standing = null;
            position.Acknowledged = standing.Number("acknowledged");
            position.Outputs = standing.Number("outputs");
            position.Digest = standing.Text("digest");
            if (position.Acknowledged > 0) live.StartWithGaps();
            JoinedAfresh?.Invoke(new Standing
            {
                Acknowledged = position.Acknowledged, Outputs = position.Outputs,
                RemovedBecause = missed?.Text("reason"), MissedAfter = missed?.Number("after") ?? 0,
            });
        }

        void OnAcknowledged(Link link, long through)
        {
            int count = (int)(through - position.Acknowledged), bytes = position.Unacknowledged.Take(count).Sum(it => Wire.Cost(it));
            position.Unacknowledged.RemoveRange(0, count);
            position.Acknowledged = through;
            keptBytes -= bytes;
            link.Sent -= count;
            link.SentBytes -= bytes;
            link.Acknowledged.Add(now, bytes);
            live.OnAcknowledged(clock.Real, through);
            waitingSince = now;
            if (through >= awaited) EndWait();
            Acknowledged?.Invoke(through);
        }

        /// <summary>Each connection is told of them again.</summary>
        void OnPending(long input)
        {
            if (input <= position.Unsettled.LastOrDefault()) return;
            position.Unsettled.Add(input);
            InputPending?.Invoke(input);
        }

        void OnSettled(long first, long last)
        {
            foreach (long input in position.Unsettled.FindAll(it => it >= first && it <= last))
            {
                position.Unsettled.Remove(input);
                InputSettled?.Invoke(input);
            }
        }

        void SetCongested(bool congested)
        {
            if (isCongested == congested) return;
            isCongested = congested;
            Congested?.Invoke(congested);
        }

        void OnRefused(Link link, Message message)
        {
            var refusal = new Refusal
            {
                Reason = message.Text("reason"), Message = message.Text("message"),
                SavedThrough = message.Number("saved_through"), CanReopen = message.Flag("can_reopen"),
            };
            isRefused = link.AwaitsReopened = true;
            unservedSince = null;
            link.IsRefused = refusal.Reason == "unreachable" || refusal.Reason == "no_host_in_range";
            if (!refusal.CanReopen) Close();
            Refused?.Invoke(refusal);
        }

        void OnError(string code, string message)
        {
            if (code == "unavailable")
            {
                stations.Leave(now, message);
                return;
            }
            Close();
            Failed?.Invoke(code, message);
        }

        void OnData(Link link, byte[] frame)
        {
            ulong number = Wire.ReadNumber(frame, 0);
            if (number == 0) OnPiece(link, frame);
            else if (number == ulong.MaxValue) link.Parts.Write(frame, 8, frame.Length - 8);
            else OnOutput(link, (long)number, frame);
        }

        void OnOutput(Link link, long number, byte[] frame)
        {
            byte[] payload = Finish(link.Parts, frame, 16);
            link.Stage = Stage.Delivering;
            position.Outputs = number;
            position.Digest = Wire.ReadNumber(frame, 8).ToString("x16");
            bool isStuck = link.SentBytes > 2 * (LimitOf(link) + Wire.MaxPayload);
            link.StuckOutputBytes = isStuck ? link.StuckOutputBytes + 16 + payload.Length : 0;
            Output?.Invoke(number, payload);
            // Only a new connection can overtake inputs that were sent while the link was much faster.
            if (!IsClosed && link.StuckOutputBytes > MostStuckOutputBytes) stations.Leave(now, "confirmations are stuck behind inputs");
        }

        void OnPiece(Link link, byte[] frame)
        {
            long number = (long)Wire.ReadNumber(frame, 8);
            int track = frame[16];
            if (!link.Pieces.TryGetValue(track, out MemoryStream pieces)) link.Pieces[track] = pieces = new MemoryStream();
            if (frame[17] == 0)
            {
                pieces.Write(frame, 18, frame.Length - 18);
                return;
            }
            long missed = Math.Max(0, number - position.Transients[track] - 1);
            position.Transients[track] = number;
            byte[] payload = Finish(pieces, frame, 18);
            TransientOutput?.Invoke(new Transient { Track = track, Number = number, Missed = missed, Payload = payload });
        }

        /// <summary>What has come so far, and the rest from the last frame.</summary>
        static byte[] Finish(MemoryStream begun, byte[] frame, int from)
        {
            begun.Write(frame, from, frame.Length - from);
            byte[] whole = begun.ToArray();
            begun.SetLength(0);
            return whole;
        }
    }
}
