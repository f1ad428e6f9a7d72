# Links state the kinds of frame that they read

Release 0.5.0 ignores for 10 s a peer that sends it an unknown consensus frame. So five messages had been hidden in older ones, as negative nonces or as pieces of snapshot 0,
and consensus had three ways to guess what a peer knew. Two of them followed the ledger's rules, so even a new network began with 0.3.0's order of leaders.

| Option | Verdict |
|---|---|
| A new version of the hello | 0.5.0 refuses it, so there would be no rolling upgrade |
| A frame straight behind the hello | A dialer that refuses the hello reads the next frame as a handover. So it is sent once the peer's hello is accepted, and is still the first that the peer gets |
| Named features | Each new message needs a name, and a test at each place that sends it |
| **A bit for each kind of frame** | Chosen. A new message takes the next kind, and one line in `Peers.send` keeps it from those who do not read it |

The frame starts with a tilde, which 0.5.0 takes for an unknown validator frame and drops without blame. For a moment after a link opens a new peer looks like 0.5.0, which is safe since any frame may be lost.

The five disguises stay. Peers of 0.5.0 need them, so typed twins would only add code until that release can no longer be a peer.

The branches for live peers of 0.3.0 and 0.4.0 went, with the four tests that held only them. A wrong guess: that the clients' allowance for 0.4.0's "has version" and "malformed" could go too.
A validator of 0.5.0 says the same of a service, which may still run after the switch.
