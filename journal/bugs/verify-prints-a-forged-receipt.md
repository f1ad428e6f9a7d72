# `verify` prints a forged payment as verified, and exits with 0

- Ids: `commands/verify-prints-a-forged-receipt`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DeceptionTest.aFieldsNameDoesNotPassForAVerdict`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java)

**Steps.** A buyer who has paid nothing saves `/v1/checkpoints/latest`, and adds one field whose *name* has line breaks and the text of a receipt. He sends it as `receipt.json`. The seller runs `tollgate verify receipt.json` in a terminal.

**Expected.** The name is escaped, on one line.

**Seen.** Exit 0, and:

    the proof does not cover these fields: memo
    verified: executed at height 12
      …
      payment     1,000,000 from tg1(buyer) to tg1(seller)
    verified: state 5b1e… at height 12

Only the last line is the command's verdict. The forged lines are on standard error, so a script that reads `--json` is not deceived.

**Cause** in 0.6.0 (read, and borne out by the control). tools/cli/src/main/java/tollgate/cli/user/VerifyCommand.java:100 joins the file's names unescaped, and tools/cli/src/main/java/tollgate/cli/Console.java:12 lets line feeds through.

**Fix.** The names of a file's fields are shown as any stranger's text is: quoted and escaped, on one line.

**Cost.** None.
