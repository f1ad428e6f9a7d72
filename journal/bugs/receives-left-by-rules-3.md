# A few tokens stay in receives of programs that retired under rules 3

- Ids: N16
- Status: no fix
- Found by: a model, from the list of known bugs
- Test: none: it needs a history of rules 3
- Exposed: programs that retired under rules 3 with a receive on an open name
- Meanwhile: send it a message, which uses its reserve or sends that home

**How it shows.** A program retired under rules 3, and its receive on an open name still waits, with its reserve.

**Why there is no fix.** Under rules 3 that receive was meant to go on, and anyone can still serve it. Nothing that is stored today tells it from the receive of a program that never retired, so dropping it would also drop those that are in use.
