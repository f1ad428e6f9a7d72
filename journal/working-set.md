# A cut's heap is bounded by letting go, and not by charging

Rules 4 charge a load by its weight, and some loads not at all. A network that such a cut has halted must run that very cut, with the same result, in the default heap.
So no charge can be the cure. What a cut has decoded must be something that it can drop, and get back.

| Choice | Why not |
|---|---|
| Share equal values while decoding | It helps only against copies. A term can grow to 4 MiB of distinct values over many cuts |
| Drop whole pages or terms | A term that has been taken is in no page, and one firing can hold 20 MiB of values, which decode to 240 MiB |
| Soft references | The heap fills before anything goes, and rules 5 could not charge for reading again |
| Charge for a quote's parts when it is loaded | Nearly all are never built. The timers' bucket would be in debt for seconds, for work that no one did |

A large rope is therefore replaced by a stand-in that holds only its sums: size, weight, depth and so on. Nearly everything that the machine asks of a value is one of those.
Its items are in the `WorkingSet`, with a recipe that reads them from the page's bytes again. That is done for a term's values together and for each of them alone, and no deeper,
since reading a level again reads all below it. A stand-in goes with its value into frames and new terms, so those pin nothing either.

The set holds 48 MiB under rules 4, and 96 MiB under rules 5, where the heaviest firing must fit. The oldest go first. Under rules 5 each reading counts, or a run could cycle through 49 MiB for a few ticks a turn. That makes the set's size and order part of those rules.
They depend on nothing but the cut: the set starts empty, and no cache feeds it.
