# Starting validators

## Formatting is a step of its own

An empty disk looks the same on a new network and after a loss, yet the first may vote at once and the second must not.
Any rule such as "format if empty and asked to" ends up in a restart script. So `node` and `host start` cannot format at
all, `format` refuses data that is in use, and `devnet up` formats only while it creates the keys.

The data folder's owner (layout, network and key) is the *name* of an empty file. Content can be torn by a power cut, and a
torn stamp would leave a choice between refusing a good disk and trusting a foreign one.

## The launcher judges by content

The first launcher rebuilt when a source file was newer than the build. A built tree copied to another machine has new
times and may have no Maven. Checksumming all sources takes 25 ms, so it is done at every launch. A build goes to a new
folder and then takes the old one's place, so a failed build leaves the last good one.

## Start-up time

Loading the libraries that a validator needs, on one core, two runs each:

| | Seconds | Anonymous memory, MB |
|---|---|---|
| As published | 2.8, 3.7 | 96, 98 |
| Bouncy Castle's and Corretto's jars unsigned | 2.2, 2.6 | 77, 85 |
| The JDK's ahead-of-time cache | 2.0, 2.1 | 93, 95 |
| Both | 1.2, 1.2 | 68, 69 |

The surprise was Bouncy Castle's signature. The JVM checks a manifest of 850 KB before the first class loads, which took
0.7–1.0 s against 0.14–0.17 s, and it never caches classes from a signed jar. The build now removes that signature.
Corretto's stays, since some JDKs refuse an unsigned provider.

Commands use a cache that the launcher records after each build. Validators do not: it would save a second of a start that
is spent mostly on the ledger and on waiting for peers, and recording one needs a network under load. The JVM ignores a
cache whose jars have other file times, so a tree copied without them runs correctly but starts about 0.3 s slower.

## Ports

Ports that the kernel hands out as free lie in the range it also uses for outgoing connections. A validator that is down
for a second could then find its port taken by a peer's redial. A development network picks from below that range, and
moves a stopped validator whose port was taken anyway. Its peers need not hear of the move, because it dials them.
