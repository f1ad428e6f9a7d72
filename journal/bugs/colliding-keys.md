# Keys that collide stop a contract from finding an entry

- Ids: `programs/lane-blocked-by-colliding-keys`
- Status: fixed
- Found by: a model tester
- Test: [`RightPartyTest.messagesUnderAnotherKeyCrowdNoOneOut`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java), [`RightPartyTest.whatRules4FiledIsFoundAndRemovedAfterTheSwitch`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java)

**How it showed.** 4,000 hauls under a name with the same `hashCode` made every confirmation `crowded`.

**Cause.** The index used Java's 32-bit hashes, in one space with Ints. One other value with the same number is enough, since it can be sent any number of times. So an Int 2^63 away did it too.

**Fix.** Under rules 5 an Int of up to 62 bits is its own number, and any other key is 62 bits of SHA-256 over its kind and its bytes. What rules 4 filed stays where it is, and a search reads both ranges, so the switch rewrites nothing.

**Cost.** A hash and one more visit to the index for each keyed search. Junk that was planted under rules 4 stays in the way until it is taken.
