# The witness excuses a twin alarm that came before the lie

- Ids: T16
- Status: fixed
- Found by: a model checker, by reading
- Test: [`test_a_twin_is_not_excused_by_a_later_lie`](../../tools/witness/tests/test_promises.py)

**Cause.** A liar rightly takes itself for a twin, so `no-alarm` excused that for the whole record. The round `lie` comes late, and so hid its liars' false alarms in all earlier rounds.

**Fix.** The excuse begins when the first liar is told to lie.
