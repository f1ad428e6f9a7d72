# Behind a balancer of followers, a table of several pages cannot be read

- Ids: `pages-fail-behind-a-balancer`
- Status: fixed in 0.9.0
- Found by: a model tester, on 0.8.0
- Test: [`inquiries.txt`](../../vectors/inquiries.txt)

**Seen.** Through a proxy that took three followers in turn, 13 of 18 paged reads ended with `height-gone`.

**Cause.** A hold lies in one node's memory, and clients took one address for one node.

**Fix.** A client of followers alone sends a hold 8 times at once, and asks an address up to 32 times before it believes `height-gone`. Behind a balancer that picks at random among ten, about 5.7 then hold the height.

We did not have followers keep recent heights unasked. That costs each one copies of pages all day, and fails any reader who takes longer than they are kept.

**Cost.** Such a client learns of a height that has really gone 31 round trips later.
