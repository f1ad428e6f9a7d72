# `name` prints two different names alike, so a verified source pays another than it reads

- Ids: `commands/name-hides-a-zero-width-character`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DeceptionTest.aSourceShowsWhatHasNoWidth`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java)

**Steps.** A publisher puts U+200B, which has no width, at the end of one local's name. `name` shows:

    |     var to = owner
    |     deposit(pay.split(1) else abort "the fee is 1", to)
    |     var to = payee
    |     emit(to, count(pay))
    |     deposit(pay, to)

A user forwards 5,000.

**Expected.** The character is escaped, as it is in an argument, or the source is refused or warned about.

**Seen.** "verified", and no warning. The last `to` is the first one, so the payee gets 0 and the owner everything. Nothing on the screen tells the two names apart.

**Cause** in 0.6.0 (read, and borne out by the control). calculus/syntax/src/main/java/tollgate/syntax/Lexer.java:116 uses `isUnicodeIdentifierPart`, which admits every format character, and keeps them in the name. tools/cli/src/main/java/tollgate/cli/user/TermsReport.java:71 prints the source without `Shown.escaped`, and tools/cli/src/main/java/tollgate/cli/Console.java:16 escapes only those that reorder or break a line.

**Fix.** `Console`, through which every command prints, escapes each format character and all else that Unicode calls default ignorable.

**Cost.** An emoji with a joiner or a variation selector is printed with an escape in it.

**The first fix fell short.** A model tester did the same with a Cyrillic letter, a no-break space, a combining mark and two controls. A source is now printed in ASCII, with all else escaped, which makes comments in other scripts hard to read.
