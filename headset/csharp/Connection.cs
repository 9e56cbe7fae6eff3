using System;
using System.Collections.Concurrent;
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
        const int CloseWithinMs = 1000;

        readonly ConcurrentQueue<Frame> received = new ConcurrentQueue<Frame>();
        readonly BlockingCollection<Frame> unsent = new BlockingCollection<Frame>();
        readonly CancellationTokenSource stop = new CancellationTokenSource();
        volatile bool isOpen, isClosing;
        volatile string failure;

        public Connection(Uri address) => InBackground(() => Run(address));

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

        void Run(Uri address)
        {
            try
            {
                Stream stream = new NetworkStream(Dial(address));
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
                for (Frame frame; (frame = Framing.Read(input)).Kind != FrameKind.Close;)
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

        /// <summary>Tries each of the name's addresses. Closing the socket is what ends a call that is blocked on it.</summary>
        Socket Dial(Uri address)
        {
            Exception last = new IOException($"{address.Host} has no address");
            foreach (IPAddress ip in Dns.GetHostAddresses(address.IdnHost))
            {
                try
                {
                    var socket = new Socket(ip.AddressFamily, SocketType.Stream, ProtocolType.Tcp) { NoDelay = true };
                    stop.Token.Register(socket.Close);
                    socket.Connect(ip, address.Port > 0 ? address.Port : address.Scheme == "wss" ? 443 : 80);
                    return socket;
                }
                catch (SocketException error)
                {
                    last = error;
                }
            }
            throw last;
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
