# `call` exited with 0 although a message that its method sent then faulted

- Ids: `call-ignored-its-messages`
- Status: fixed
- Found by: a model developer, by reading
- Test: [`BooksTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/BooksTest.java)

A message has a receipt of its own, and the command showed only the call's. A script took a purchase for delivered when the plain contract behind it had faulted.

**Fix.** Every command that shows a receipt waits for those of its messages, and fails if one faults. It says that the call itself stands.
The call announces each message as the event `("sent", id)`, which a method can also emit by itself. So an id counts only if it is the hash that the call's id and height give.
A dry run still does not run the messages.
