using System;
using System.Globalization;
using System.Runtime.Serialization.Json;
using System.Text;
using System.Text.RegularExpressions;
using System.Xml;

namespace Statite
{
    /// <summary>A JSON object from the terminal. It is read without reflection, so stripping code cannot break it.</summary>
    internal sealed class Message
    {
        readonly XmlElement fields;

        Message(XmlElement fields) => this.fields = fields;

        public static Message Parse(byte[] json)
        {
            // The reader applies XML's rule against these two characters, unless they are escaped.
            json = Encoding.UTF8.GetBytes(Encoding.UTF8.GetString(json).Replace("\uFFFE", @"\uFFFE").Replace("\uFFFF", @"\uFFFF"));
            var document = new XmlDocument { PreserveWhitespace = true };
            using (var reader = JsonReaderWriterFactory.CreateJsonReader(json, XmlDictionaryReaderQuotas.Max)) document.Load(reader);
            return new Message(document.DocumentElement);
        }

        /// <summary>Null if the field is missing or null.</summary>
        public string Text(string name) => Field(name)?.InnerText;

        public long Number(string name) => long.Parse(Text(name) ?? "0", CultureInfo.InvariantCulture);

        public bool Flag(string name) => Text(name) == "true";

        public Message Object(string name) => Field(name) == null ? null : new Message(Field(name));

        XmlElement Field(string name) => fields[name]?.GetAttribute("type") == "null" ? null : fields[name];
    }

    internal static class Wire
    {
        public const int MaxPayload = 65536, Tracks = 16;

        /// <summary>The client and session that a token names, or null. They are the same in its renewals.</summary>
        public static string HolderOf(string token)
        {
            string digits = Regex.Match(token, @"statite1\.((?:[A-Za-z0-9_-]{4})*)").Groups[1].Value;
            string text = Encoding.ASCII.GetString(Convert.FromBase64String(digits.Replace('-', '+').Replace('_', '/')));
            var name = Regex.Match(text, @"c([0-9]+)\.n[0-9a-f]+\.x([0-9a-f]{32})\.client\.statite");
            return name.Success ? $"client {name.Groups[1]} of session {name.Groups[2]}" : null;
        }

        /// <summary>What the terminal's window charges for an input.</summary>
        public static int Cost(byte[] payload) => payload.Length + 32;

        public static string Quote(string text) =>
            text == null ? "null" : '"' + Regex.Replace(text, "[^A-Za-z0-9._-]", it => $"\\u{(int)it.Value[0]:x4}") + '"';

        public static ulong ReadNumber(byte[] frame, int at)
        {
            ulong number = 0;
            for (int place = at; place < at + 8; place++) number = number << 8 | frame[place];
            return number;
        }

        public static Frame Input(long number, byte[] payload)
        {
            var bytes = new byte[8 + payload.Length];
            for (int place = 0; place < 8; place++) bytes[place] = (byte)(number >> (56 - 8 * place));
            payload.CopyTo(bytes, 8);
            return new Frame { Kind = FrameKind.Binary, Bytes = bytes };
        }

        /// <summary>A copy, since an input that is sent again must have the same bytes.</summary>
        public static byte[] CheckedCopy(byte[] payload)
        {
            if (payload == null) throw new ArgumentNullException(nameof(payload));
            if (payload.Length > MaxPayload) throw new ArgumentException($"an input is at most {MaxPayload} bytes", nameof(payload));
            return (byte[])payload.Clone();
        }

        public static int CheckedTrack(int track) => track >= 0 && track < Tracks
            ? track
            : throw new ArgumentOutOfRangeException(nameof(track), track, $"tracks are numbered from 0 to {Tracks - 1}");
    }
}
