# Two members that flood a validator can keep its loop busy

- Ids: none
- Status: open
- Found by: a model developer, by reading
- Test: none yet
- Exposed: networks with two or more lying validators
- Meanwhile: remove them from the committee

Each member may take half of the loop's time, so two can take all of it. One member can also keep a peer uploading 24 MiB a second, since a fetch has no allowance for each peer.
Neither was run.
