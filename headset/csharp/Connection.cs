using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.IO;
using System.Net;
using System.Net.Security;
using System.Net.Sockets;
using System.Text;
using System.Threading;

namespace Statite
{
    /// <summary>A WebSocket that never blocks its caller. One thread reads it, and another does all the writing.</summary>
    internal sealed class Connection
    {
        const int CloseWithinMs = 1000, NextAddressMs = 250;

        readonly ConcurrentQueue<Frame> received = new ConcurrentQueue<Frame>();
        readonly BlockingCollection<Frame> unsent = new BlockingCollection<Frame>();
        readonly CancellationTokenSource stop = new CancellationTokenSource();
        volatile bool isOpen, isClosing;
        volatile string failure;

        /// <param name="turn">Which of the name's addresses is dialled first. One may accept connections and serve none.</param>
        public Connection(Uri address, int turn) => InBackground(() => Run(address, turn));

        /// <summary>It stays true once the connection has ended.</summary>
        public bool HasOpened => isOpen;

        /// <summary>Why the connection has ended. Null until then, and while any frame is left to take.</summary>
        public string Failure
        {
            get
            {
                string why = failure;
                return received.IsEmpty ? why : null;
            }
        }

        public bool TryTake(out Frame frame) => received.TryDequeue(out frame);

        public void Send(string text) => Send(new Frame { Kind = FrameKind.Text, Bytes = Encoding.UTF8.GetBytes(text) });

        public void Send(Frame frame) => unsent.Add(frame);

        /// <summary>Drops whatever has not been sent.</summary>
        public void Close()
        {
            isClosing = true;
            Send(new Frame { Kind = FrameKind.Close, Bytes = new byte[0] });
            stop.CancelAfter(isOpen ? CloseWithinMs : 0);
        }

        static void InBackground(ThreadStart work) => new Thread(work) { IsBackground = true, Name = "Statite" }.Start();

        void Run(Uri address, int turn)
        {
            try
            {
                Stream stream = new NetworkStream(Dial(address, turn));
                if (address.Scheme == "wss")
                {
                    var secure = new SslStream(stream);
                    secure.AuthenticateAsClient(address.IdnHost);
                    stream = secure;
                }
                var input = new BufferedStream(stream, 16 << 10);
                Framing.Upgrade(address, input, stream);
                isOpen = true;
                InBackground(() => Write(stream));
                var begun = new Fragments();
                for (Frame frame; (frame = Framing.Read(input, begun)).Kind != FrameKind.Close;)
                {
                    if (frame.Kind == FrameKind.Ping) Send(new Frame { Kind = FrameKind.Pong, Bytes = frame.Bytes });
                    else if (frame.Kind != FrameKind.Pong) received.Enqueue(frame);
                }
                failure = "the terminal has closed the connection";
            }
            catch (Exception error)
            {
                failure = error.GetBaseException().Message;
            }
            Close();
        }

        /// <summary>
        /// Dials each of the name's addresses once the one before has failed or had a head start, and keeps the first that
        /// answers (RFC 8305). Closing a socket is what ends a call that is blocked on it.
        /// </summary>
        Socket Dial(Uri address, int turn)
        {
            IPAddress[] ips = Dns.GetHostAddresses(address.IdnHost);
            int port = address.Port > 0 ? address.Port : address.Scheme == "wss" ? 443 : 80;
            var outcomes = new BlockingCollection<object>();
            Exception last = new IOException($"{address.Host} has no address");
            var sockets = new List<Socket>();
            for (int begun = 0, failed = 0; failed < ips.Length;)
            {
                if (begun < ips.Length) BeginDial(new IPEndPoint(ips[(turn + begun++) % ips.Length], port), sockets, outcomes);
                if (!outcomes.TryTake(out object outcome, begun < ips.Length ? NextAddressMs : Timeout.Infinite, stop.Token)) continue;
                if (outcome is Socket first)
                {
                    sockets.FindAll(it => it != first).ForEach(it => it.Close());
                    return first;
                }
                last = (Exception)outcome;
                failed++;
            }
            throw last;
        }

        /// <summary>The outcome is the connected socket, or an exception.</summary>
        void BeginDial(IPEndPoint target, List<Socket> sockets, BlockingCollection<object> outcomes)
        {
            try
            {
                var socket = new Socket(target.AddressFamily, SocketType.Stream, ProtocolType.Tcp) { NoDelay = true };
                sockets.Add(socket);
                stop.Token.Register(socket.Close);
                InBackground(() => outcomes.Add(Connect(socket, target)));
            }
            catch (SocketException lacksFamily)
            {
                outcomes.Add(lacksFamily);
            }
        }

        static object Connect(Socket socket, IPEndPoint target)
        {
            try
            {
                socket.Connect(target);
                return socket;
            }
            catch (Exception error)
            {
                return error;
            }
        }

        void Write(Stream stream)
        {
            try
            {
                foreach (Frame frame in unsent.GetConsumingEnumerable())
                {
                    if (frame.Kind == FrameKind.Close || !isClosing) Framing.Write(stream, frame);
                    if (frame.Kind == FrameKind.Close) return;
                }
            }
            catch (Exception)
            {
                // The terminal's last words may be still to read. The reader reports the end.
                stop.CancelAfter(CloseWithinMs);
            }
        }
    }
}
