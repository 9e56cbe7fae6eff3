// Connects the C# client to the suite for clients. audit/cases/clients/README.md describes the lines.
using System;
using System.Collections.Concurrent;
using System.Linq;
using System.Threading;
using Statite;

static class Driver
{
    static Session session;

    static void Say(params object[] words) => Console.WriteLine(string.Join(" ", words));

    static Session Open(string addresses, string token, Position position, bool afresh)
    {
        var opened = new Session(addresses.Split(','), token, position, new[] { 0, 1 }, afresh);
        opened.Serving += () => Say("serving");
        opened.JoinedAfresh += it => Say("afresh", it.Acknowledged, it.Outputs);
        opened.Acknowledged += through => Say("acknowledged", through);
        opened.Output += (number, payload) => Say("output", number, Convert.ToBase64String(payload));
        opened.TransientOutput += it => Say("transient", it.Track, it.Number, it.Missed, Convert.ToBase64String(it.Payload));
        opened.InputFailed += it => Say("failed", it.Input);
        opened.LiveSent += (ticket, input) => Say("live-sent", ticket, input);
        opened.LiveDropped += ticket => Say("live-dropped", ticket);
        opened.Refused += it => Say(it.CanReopen ? "refused" : "ended", it.Reason);
        opened.Failed += (code, message) => Say("ended", code);
        opened.Disconnected += why => Console.Error.WriteLine(why);
        return opened;
    }

    static void Restart(string addresses, string token, string tried)
    {
        byte[] stored = session.Close().ToBytes();
        try
        {
            session = Open(addresses, tried, Position.FromBytes(stored), false);
        }
        catch (ArgumentException)
        {
            Say("declined");
            session = Open(addresses, token, Position.FromBytes(stored), false);
        }
    }

    static void Main(string[] arguments)
    {
        var lines = new BlockingCollection<string>();
        new Thread(() =>
        {
            for (string line; (line = Console.ReadLine()) != null;) lines.Add(line);
            Environment.Exit(0);
        }).Start();
        string addresses = arguments[0], token = arguments[1];
        session = Open(addresses, token, null, arguments.Contains("afresh"));
        // As often as a headset draws a frame.
        for (; ; Thread.Sleep(11))
        {
            for (int left = lines.Count; left > 0; left--)
            {
                string[] words = lines.Take().Split(' ');
                if (session.IsClosed) continue;
                if (words[0] == "send") Say("sent", session.Send(Convert.FromBase64String(words[1])));
                if (words[0] == "renew") session.Renew(token = words[1]);
                if (words[0] == "restart") Restart(addresses, token, words.ElementAtOrDefault(1) ?? token);
                if (words[0] != "live") continue;
                var lifetime = TimeSpan.FromMilliseconds(int.Parse(words[1]));
                session.SendLive(words.Skip(4).Select(Convert.FromBase64String), lifetime, int.Parse(words[2]), words[3] == "1");
            }
            session.Update();
        }
    }
}
