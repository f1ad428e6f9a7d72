# A list of no items hid a huge type

- Ids: `empty-list-hides-a-huge-type`
- Status: fixed
- Found by: a model tester, before services were released
- Test: [`ServiceRulesTest.java`](../../calculus/kernel/src/test/java/tollgate/kernel/service/ServiceRulesTest.java)

`List<T, 0>` had a size of 8 bytes whatever `T` was, so no limit reached `T`. `toByteArray` of a `T` of 2 GiB overflowed to a negative size, and lists of that passed every limit.
A hand-made block of 3,568 bytes nested them until the value's own size overflowed too. Encoding it then cost negative work, and the cut ran out of memory.

**Fix.** A list counts as at least one item, so no part of a type is larger than the whole.

Checking each part of a written type was not enough: the two sides of an `if` can widen two small item types into a huge one.
