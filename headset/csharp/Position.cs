using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Security.Cryptography;

namespace Statite
{
    /// <summary>All that another <see cref="Session"/> needs to carry on where a closed one stopped.</summary>
    public sealed class Position
    {
        const int Version = 2, ChecksumBytes = 32;

        /// <summary>Whose it is, as <see cref="Wire.HolderOf"/> gives it. Version 1 names nobody, and is taken for the token's.</summary>
        internal string Holder;
        internal bool IsServed;
        internal long Acknowledged, Outputs;
        internal string Digest = new string('0', 16);
        /// <summary>The proof that a host has served this client.</summary>
        internal string Seal;
        internal readonly List<byte[]> Unacknowledged = new List<byte[]>();
        /// <summary>The inputs that have been reported as pending, and not yet as settled.</summary>
        internal readonly List<long> Unsettled = new List<long>();
        /// <summary>The number of the last transient output on each track.</summary>
        internal readonly long[] Transients = new long[Wire.Tracks];
        /// <summary>The Unix time in milliseconds since which inputs have waited without service, or 0.</summary>
        internal long UnservedSince;
        /// <summary>How long they had waited at the close.</summary>
        internal long UnservedMs;

        internal Position() { }

        public byte[] ToBytes()
        {
            var bytes = new MemoryStream();
            var writer = new BinaryWriter(bytes);
            writer.Write(Version);
            writer.Write(Holder ?? "");
            writer.Write(UnservedMs);
            writer.Write(IsServed);
            foreach (long number in new[] { Acknowledged, Outputs, UnservedSince }.Concat(Transients)) writer.Write(number);
            writer.Write(Digest);
            writer.Write(Seal ?? "");
            writer.Write(Unsettled.Count);
            Unsettled.ForEach(writer.Write);
            writer.Write(Unacknowledged.Count);
            foreach (byte[] input in Unacknowledged)
            {
                writer.Write(input.Length);
                writer.Write(input);
            }
            writer.Write(Checksum(bytes.GetBuffer(), (int)bytes.Length));
            return bytes.ToArray();
        }

        /// <summary>With its seal, a damaged count would stop the session for everyone. So damage is an error.</summary>
        /// <exception cref="InvalidDataException">The client can still join afresh.</exception>
        public static Position FromBytes(byte[] bytes)
        {
            int length = bytes.Length - ChecksumBytes;
            var reader = new BinaryReader(new MemoryStream(bytes));
            int version = length >= 4 && Checksum(bytes, length).SequenceEqual(bytes.Skip(length)) ? reader.ReadInt32() : 0;
            if (version < 1 || version > Version)
                throw new InvalidDataException("the stored position is damaged, or of a later version; join afresh");
            var position = new Position();
            if (version > 1)
            {
                string holder = reader.ReadString();
                position.Holder = holder == "" ? null : holder;
                position.UnservedMs = reader.ReadInt64();
            }
            position.IsServed = reader.ReadBoolean();
            position.Acknowledged = reader.ReadInt64();
            position.Outputs = reader.ReadInt64();
            position.UnservedSince = reader.ReadInt64();
            for (int track = 0; track < Wire.Tracks; track++) position.Transients[track] = reader.ReadInt64();
            position.Digest = reader.ReadString();
            string seal = reader.ReadString();
            position.Seal = seal == "" ? null : seal;
            for (int left = reader.ReadInt32(); left > 0; left--) position.Unsettled.Add(reader.ReadInt64());
            for (int left = reader.ReadInt32(); left > 0; left--) position.Unacknowledged.Add(reader.ReadBytes(reader.ReadInt32()));
            return position;
        }

        static byte[] Checksum(byte[] bytes, int length)
        {
            using (var hash = new SHA256Managed()) return hash.ComputeHash(bytes, 0, length);
        }
    }
}
