# The journal

[Each bug](bugs/README.md) has a file of its own. Beside those, there is one entry for each key decision: the problem, the options with their numbers, what failed, and why one was chosen. Entries are as they were written, so [the manual](../README.md#the-manual) is the place for how things are now.

## The calculus

- [The proof system: tolls on names, reserves on continuations](proof-system.md)
- [The checker's cost for each byte](checker-cost.md)
- [The prover](prover.md)
- [Proving ordinary business programs](business-programs.md)
- [Saying it in the bytes](saying-it-in-the-bytes.md)
- [Where a piece of a pool may be](pieces-of-a-pool.md)
- [Blunt rules for plain contracts](blunt-rules.md)
- [A total is bounded only if it follows its pot](totals-follow-their-pots.md)
- [Prices that strangers set](strangers-prices.md)
- [A failed check stops the sending](checks-stop-the-sending.md)
- [Named states, and services that gain columns and partners](services-that-grow.md)
- [The language of services](services-language.md)
- [The proof of a service](services-proof.md)
- [A timer's `else` runs at once, or its source is refused](timers-and-the-end.md)
- [Finding the payments that a path skips](skipped-payments.md)

## The machine

- [The machine's state: terms, ropes and shared records](machine-state.md)
- [Scheduling: tokens pay for steps, and a second meter shares out time](machine-scheduling.md)
- [Bounded cuts: a meter that counts everything, and three buckets](bounded-cuts.md)
- [The machine on disk: one B+ tree for each deployment](machine-on-disk.md)
- [A cut's heap is bounded by letting go, and not by charging](working-set.md)
- [Programs are loaded on demand, and let go](programs-on-demand.md)
- [Keeping money from going astray](money.md)
- [Attacking rules 4](attacks.md)
- [Pools, prices and callers: right, or refused](pools-prices-callers.md)
- [Typed values, in receipts that 0.3.0 can still read](typed-values.md)
- [Is execution the limit?](execution-speed.md)
- [What running a contract costs, and what came off](running-contracts.md)
- [What one deployment must cost, and what it does](roofline.md)
- [More cores: what runs at once, and what does not](more-cores.md)

## The ledger

- [Books that add up](books-from-items.md)
- [Whose money a payment was](origins-of-money.md)
- [Who did what](who-did-what.md)
- [Proofs of rows](proofs-of-rows.md)
- [Fast reads](fast-reads.md)
- [The merge rule](merge.md)
- [Replacing keys](replacing-keys.md)
- [Consent names its account](consent-names-its-account.md)
- [Limited keys](limited-keys.md)
- [Guardians](guardians.md)
- [Passkeys, P-256 and outside signers](passkeys.md)
- [Ceilings, bound purses and co-signing](ceilings-and-bound-purses.md)
- [One deposit for all that is kept](deposit.md)
- [Lending room: a run that outgrows its deposit waits](lending-room.md)
- [Days for co-signers](long-windows.md)
- [The store on disk](state-on-disk.md)
- [Rules that switch on by themselves](switching-rules.md)
- [The bridge: release 0.7.0 opens what is older](the-bridge.md)
- [Rules 5: gates in one machine](rules-5.md)
- [A checksummed form for addresses](addresses.md)
- [Reading a contract's terms](contract-terms.md)
- [Running services](services-runtime.md)
- [Backpressure from execution](backpressure.md)
- [Binding finality](binding-finality.md)
- [Waiting changes no outcome](waiting-keeps-its-place.md)
- [Sealing a cut behind the next](sealing-behind.md)
- [Counting services' work](metering-services.md)
- [A table's work is counted by leaves](counting-leaves.md)

## Consensus and the network

- [Consensus: pipelined Simplex with long terms](consensus.md)
- [A handover under load](a-handover-under-load.md)
- [The wait: what is left above the wire](the-wait.md)
- [Blocks that travel with their cut](blocks-with-the-cut.md)
- [Crews: no single member on a block's way](crews.md)
- [A block waits as its bytes](packed-blocks.md)
- [A checked block is rows over its bytes](rows-over-bytes.md)
- [The loop: frames, pairings and cold code](the-loop.md)
- [Sharing the pool by cost](sharing-by-cost.md)
- [Liars, clocks and forks](liars-clocks-forks.md)
- [Changing the committee, and the way back from disaster](changing-the-committee.md)
- [Links between validators](links.md)
- [A third that goes silent](pauses.md)
- [Those who rejoin, and leaders who lie to one region](coming-back-unfit.md)
- [Strain: keeping trouble from making more work](strain.md)
- [Three hundred validators](scale.md)
- [Short receipts](short-receipts.md)
- [Verifying signatures](signatures.md)
- [Links state the kinds of frame that they read](kinds-of-frames.md)
- [When a restarted validator trusts its disk](trusting-a-disk.md)

## A validator

- [Holding cuts for an archive that is away](holding-cuts.md)
- [Keeping each cut for as long as its receipts](keeping-cuts.md)
- [Ordinary packets, on real machines](ordinary-packets-on-real-machines.md)
- [20,000 a second, on real machines](twenty-thousand-on-real-machines.md)
- [What a deployment costs, beside 0.7.0](cost-of-0.8.0.md)
- [What a deployment costs, beside 0.8.0](cost-of-0.9.0.md)
- [The door without the ledger's thread, and its books in rows](door-without-the-ledger.md)
- [The tree, receipts and history, again](shortcuts-and-stretches.md)
- [Where the time goes in 0.8.0, and what its limits did](where-the-time-goes-in-0.8.0.md)
- [Where the time goes in 0.9.0](where-the-time-goes-in-0.9.0.md)
- [Faults at the limits, on real machines](faults-at-the-limits.md)
- [An overload goes at the pace of nine-tenths](pace-of-nine-tenths.md)
- [Returns at full load](returns-at-full-load.md)
- [A third fails at full load, on real machines](full-load-faults-on-real-machines.md)
- [The figures that release 0.7.0 published](summary-of-0.7.0.md)
- [A power cut at full load, on real machines](power-cut-on-real-machines.md)
- [A forecast that resembles real machines, and what it chose](forecast-on-real-machines.md)
- [The wait at 10,000 a second, change by change](the-wait-on-real-machines.md)
- [One rule for admission](admission.md)
- [Admission on real cores](admission-on-real-cores.md)
- [Reserving an answer before making it](reserving-answers.md)
- [Event streams](event-streams.md)
- [Snapshots and history](snapshots-and-history.md)
- [Leaps: catching up by certified changes](leaps.md)
- [No one skips the last copy](the-last-copy.md)
- [One rule for the cuts that a node lacks](lacked-cuts.md)
- [One answer to "who has this height?"](who-has-it.md)
- [Coming back: fewer bytes, and sooner compiled](coming-back.md)
- [Snapshots that are true, and come slowly](slow-snapshots.md)
- [Coming back under load](returning.md)
- [One fetcher](one-fetcher.md)
- [Finding old receipts](finding-old-receipts.md)
- [Leads on storage that led to no change](storage-leads.md)
- [A validator's JVM options](jvm-options.md)
- [Warming up on one core](warm-up.md)
- [Starting validators](starting-validators.md)
- [The flat path, first part: work that was done twice](flat-path.md)
- [Tables for repeat signers](key-tables.md)
- [What a deployment costs outside the ledger](outside-the-ledger.md)
- [Sizing a validator by what it is given](sizing.md)

## Clients

- [One review, and defaults that spend nothing unnamed](one-review.md)
- [Witnesses are drawn by lot](witnesses-by-lot.md)
- [Held heights: all pages of a read from one state](held-heights.md)
- [Settling the promises](settling-the-promises.md)
- [One round trip, and whom to ask next](client-failover.md)
- [Pages of history from several validators](pages-from-several.md)
- [The explorer and the TypeScript client](explorer-and-typescript.md)
- [Calling a method by name](calls-by-name.md)

## Checks and measurements

- [What the fixes of 0.7.0 cost](cost-of-0.7.0.md)
- [What testers tried on 0.7.0](trials-of-0.7.0.md)
- [The simulator, and what it found](simulator.md)
- [Random histories with every limit drawn from the seed](histories-at-the-limits.md)
- [Growing a cut in each way, to find work that no meter counts](growing-a-cut.md)
- [The scripts of old bugs, on 0.9.0](old-scripts-on-0.9.0.md)
- [A second reading of the tests that changed since 0.8.0](second-reading-of-0.9.0.md)
- [Upgrading from 0.8.0 under bursts and payouts](upgrading-to-0.9.0.md)
- [Checking the promises from outside](fault-tests.md)
- [Faults on real processes](process-faults.md)
- [Measuring the main job, and auditing the measurement](load-and-audit.md)
- [The code against what it relies on](dependencies.md)
- [The baseline](baseline.md)
- [Measurements on one quiet machine](measurements.md)
- [Against BFT-SMaRt](peers.md)
- [Release 0.4.0 on real machines](real-machines.md)
- [Two changes of 0.4.0 that seemed to gain nothing](two-doubted-changes.md)
- [What the fixes of 0.5.0 cost](cost-of-0.5.0.md)
- [Quick and steady tests](quick-tests.md)
- [Services, as a newcomer writes them](services-first-users.md)
- [Trying to rob services](services-robbery.md)
- [Trying the fixes of 0.6.0](trying-the-fixes-of-0.6.0.md)
- [What the first steps of the rate gained together](first-steps-of-the-rate.md)
- [Measuring by stage, and a generator that outruns the network](measuring-by-stage.md)
- [The freight workload as services, and its checks](services-workload.md)
- [Scenarios: tests that the compiler checks](scenarios.md)
- [96 real validators, after the path was rebuilt](96-validators.md)
- [What a cut and a block cost](cost-of-a-cut.md)
- [From a final cut to its result](cut-to-result.md)
- [The flat path, second part: the door, the books and the checks](flat-door.md)
- [Followers](followers.md)
- [The protocol's limits under heavy loads](heavy-loads.md)
- [Logging changes, and writing pages only in rotation](logging-changes.md)
- [One estimate of load, and retries that go last](one-load.md)
- [One brake, which tells a long path from a queue](one-brake.md)
- [Taking a surge, and a stall](taking-a-surge.md)
- [Waiting at a second validator](second-validator.md)
- [Services and plain code together](services-and-plain-code.md)
- [Upgrading a service](services-upgrades.md)
- [Stand-ins for leaders that are away, far or slow](stand-ins.md)
- [Four validators of six cores](six-cores.md)
- [A margin on one core](margin-on-one-core.md)
- [Typed calls, and the TypeScript client in a browser](typed-calls-and-browsers.md)
- [Wakes and compilers on one core](wakes-and-compilers.md)
- [An overload sheds last what others will call](overload-and-callers.md)
- [Overloads and whole floods, on real validators](surges.md)
- [Strangers in a flood](strangers-in-a-flood.md)
- [What the rebuilt path gained together](second-steps-of-the-rate.md)
- [The first second after a third fails](after-a-skip.md)
- [Assets](assets.md)
- [Changing the committee inside the running process](changing-the-committee-in-place.md)
- [Further figures](further-figures.md)
- [Itemised movements](itemised-movements.md)
- [Running a cut once it is notarized](running-early.md)
- [A second proposer in the far region](second-proposer.md)
- [Statements and the feed](statements-and-the-feed.md)
- [A short manual](the-manual.md)
- [Ten contracts from the manual](ten-contracts.md)
- [An exchange from the manual](an-exchange-from-the-manual.md)
- [Release 0.6.0 on 300 real validators](300-validators.md)
- [Small disks at a high rate](small-disks.md)
- [Streams that share a connection](shared-connections.md)
- [The promises of 0.6.0 and 0.8.0, checked from outside](promises-checked.md)
- [The soak](soak.md)
- [Upgrading to 0.6.0, tried from outside](upgrading-to-0.6.0.md)
- [Upgrading to 0.8.0, tried from outside](upgrading-to-0.8.0.md)
- [The one-machine figures of 0.6.0](figures-of-0.6.0.md)
- [Figures from before release 0.6.0](figures-before-0.6.0.md)

## Designs that have been replaced

- [Room: a ceiling on what programs keep](room.md)
- [Booking: room is sold at acceptance](booking.md)
- [Room as fuel: a ceiling, and a way out](room-as-fuel.md)
- [What 0.7.0 lost in the ledger](what-0.7.0-lost.md)
- [Lodging: paying an address that was not booked](lodging.md)
- [The authenticated store](state-store.md)
- [The door under a flood](door.md)
- [Keeping the API cheap under a flood](api-under-flood.md)
