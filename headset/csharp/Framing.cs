using System;
using System.IO;
using System.Security.Cryptography;
using System.Text;
using System.Text.RegularExpressions;

namespace Statite
{
    internal enum FrameKind { Continuation = 0, Text = 1, Binary = 2, Close = 8, Ping = 9, Pong = 10 }

    internal struct Frame
    {
        public FrameKind Kind;
        public byte[] Bytes;
    }

    /// <summary>What has come of a message that is in fragments.</summary>
    internal sealed class Fragments
    {
        public readonly MemoryStream Bytes = new MemoryStream();
        /// <summary>Null between two messages.</summary>
        public FrameKind? Kind;

        public Frame Take()
        {
            var whole = new Frame { Kind = Kind.Value, Bytes = Bytes.ToArray() };
            Kind = null;
            Bytes.SetLength(0);
            return whole;
        }
    }

    /// <summary>
    /// As much of RFC 6455 as a terminal uses. Mono's ClientWebSocket will not do: its answer to a ping can share a buffer
    /// with a frame that is being sent, and damage that. See journal/checking-any-client.md.
    /// </summary>
    internal static class Framing
    {
        const int LongestHead = 16 << 10, LongestMessage = 1 << 20;

        static readonly RandomNumberGenerator random = new RNGCryptoServiceProvider();

        public static void Upgrade(Uri address, Stream input, Stream output)
        {
            string key = Convert.ToBase64String(RandomBytes(16)), host = address.HostNameType == UriHostNameType.Dns ? address.IdnHost : address.Host;
            byte[] request = Encoding.ASCII.GetBytes(
                $"GET {address.PathAndQuery} HTTP/1.1\r\nHost: {host}{(address.IsDefaultPort ? "" : ":" + address.Port)}\r\n" +
                $"Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {key}\r\n\r\n");
            output.Write(request, 0, request.Length);
            var head = new StringBuilder();
            while (head.Length < 4 || (head.Length < LongestHead && head.ToString(head.Length - 4, 4) != "\r\n\r\n"))
                head.Append((char)ReadExactly(input, 1)[0]);
            string answer = head.ToString(), accept;
            using (var hash = new SHA1Managed())
                accept = Convert.ToBase64String(hash.ComputeHash(Encoding.ASCII.GetBytes(key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11")));
            if (!Regex.IsMatch(answer, $@"(?s)^HTTP/1\.1 101.*\n(?i:sec-websocket-accept): *{Regex.Escape(accept)} *\r\n"))
                throw new IOException($"{address} did not open a WebSocket: {answer.Split('\r')[0]}");
        }

        /// <summary>
        /// Returns the next control frame or whole message. A gateway may split a message, and put control frames between the
        /// fragments. So <paramref name="begun"/> keeps those, from one call to the next.
        /// </summary>
        public static Frame Read(Stream input, Fragments begun)
        {
            while (true)
            {
                Frame frame = ReadFrame(input, LongestMessage - begun.Bytes.Length, out bool isLast);
                if (isLast && (frame.Kind >= FrameKind.Close || (frame.Kind != FrameKind.Continuation && begun.Kind == null))) return frame;
                if (frame.Kind >= FrameKind.Close || (frame.Kind == FrameKind.Continuation) != (begun.Kind != null))
                    throw new IOException("a fragment is out of place");
                begun.Kind = begun.Kind ?? frame.Kind;
                begun.Bytes.Write(frame.Bytes, 0, frame.Bytes.Length);
                if (isLast) return begun.Take();
            }
        }

        static Frame ReadFrame(Stream input, long longest, out bool isLast)
        {
            byte[] head = ReadExactly(input, 2);
            if ((head[0] & 0x70) != 0 || head[1] > 127) throw new IOException("the frame has a mask or an extension");
            isLast = head[0] >= 0x80;
            ulong length = head[1];
            if (length >= 126)
            {
                byte[] digits = ReadExactly(input, length == 126 ? 2 : 8);
                length = 0;
                foreach (byte digit in digits) length = length << 8 | digit;
            }
            if (length > (ulong)longest) throw new IOException($"a message is longer than {LongestMessage} bytes");
            return new Frame { Kind = (FrameKind)(head[0] & 15), Bytes = ReadExactly(input, (int)length) };
        }

        public static void Write(Stream output, Frame frame)
        {
            int length = frame.Bytes.Length, digits = length < 126 ? 0 : length < 65536 ? 2 : 8, start = 2 + digits + 4;
            byte[] bytes = new byte[start + length], mask = RandomBytes(4);
            bytes[0] = (byte)(0x80 | (int)frame.Kind);
            bytes[1] = (byte)(0x80 | (digits == 0 ? length : digits == 2 ? 126 : 127));
            for (int place = 0; place < digits; place++) bytes[1 + digits - place] = (byte)((long)length >> (8 * place));
            mask.CopyTo(bytes, start - 4);
            for (int place = 0; place < length; place++) bytes[start + place] = (byte)(frame.Bytes[place] ^ mask[place & 3]);
            output.Write(bytes, 0, bytes.Length);
        }

        static byte[] ReadExactly(Stream input, int length)
        {
            var bytes = new byte[length];
            for (int done = 0, count; done < length; done += count)
                if ((count = input.Read(bytes, done, length - done)) == 0) throw new EndOfStreamException("the connection has ended");
            return bytes;
        }

        static byte[] RandomBytes(int count)
        {
            var bytes = new byte[count];
            lock (random) random.GetBytes(bytes);
            return bytes;
        }
    }
}
