using System;
using System.Collections.Concurrent;
using System.IO;
using System.Net.WebSockets;
using System.Text;
using System.Threading;
using System.Threading.Tasks;

namespace Statite
{
    internal struct Frame
    {
        public bool IsText;
        public byte[] Bytes;
    }

    /// <summary>A WebSocket that never blocks its caller. The thread pool moves its frames, and answers pings.</summary>
    internal sealed class Connection
    {
        const int CloseWithinMs = 1000;

        readonly ClientWebSocket socket = new ClientWebSocket();
        readonly CancellationTokenSource stop = new CancellationTokenSource();
        readonly ConcurrentQueue<Frame> received = new ConcurrentQueue<Frame>(), unsent = new ConcurrentQueue<Frame>();
        readonly SemaphoreSlim work = new SemaphoreSlim(0);
        volatile bool isOpen, isClosing;
        volatile string failure;

        public Connection(Uri address)
        {
            socket.Options.KeepAliveInterval = TimeSpan.Zero;
            Task.Run(() => Run(address));
        }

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

        public void Send(string text) => Send(new Frame { IsText = true, Bytes = Encoding.UTF8.GetBytes(text) });

        public void Send(Frame frame)
        {
            unsent.Enqueue(frame);
            work.Release();
        }

        /// <summary>Drops whatever has not been sent.</summary>
        public void Close()
        {
            isClosing = true;
            work.Release();
            stop.CancelAfter(isOpen ? CloseWithinMs : 0);
        }

        async Task Run(Uri address)
        {
            try
            {
                using (stop.Token.Register(socket.Abort))
                {
                    await socket.ConnectAsync(address, stop.Token);
                    isOpen = true;
                    // A failure to write ends the reading too, but only after the terminal's last words.
                    Task writing = Write().ContinueWith(task => task.Exception);
                    await Read();
                    Close();
                    await writing;
                }
                failure = "the terminal has closed the connection";
            }
            catch (Exception error)
            {
                failure = error.GetBaseException().Message;
            }
            stop.Cancel();
            socket.Dispose();
        }

        async Task Read()
        {
            var (piece, message) = (new byte[16 << 10], new MemoryStream());
            while (true)
            {
                WebSocketReceiveResult result = await socket.ReceiveAsync(new ArraySegment<byte>(piece), stop.Token);
                if (result.MessageType == WebSocketMessageType.Close) return;
                message.Write(piece, 0, result.Count);
                if (!result.EndOfMessage) continue;
                received.Enqueue(new Frame { IsText = result.MessageType == WebSocketMessageType.Text, Bytes = message.ToArray() });
                message.SetLength(0);
            }
        }

        async Task Write()
        {
            while (true)
            {
                await work.WaitAsync(stop.Token);
                if (isClosing || !unsent.TryDequeue(out Frame frame)) break;
                var kind = frame.IsText ? WebSocketMessageType.Text : WebSocketMessageType.Binary;
                await socket.SendAsync(new ArraySegment<byte>(frame.Bytes), kind, true, stop.Token);
            }
            await socket.CloseOutputAsync(WebSocketCloseStatus.NormalClosure, "", stop.Token);
        }
    }
}
