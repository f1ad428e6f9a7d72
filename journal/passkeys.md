# Passkeys, P-256 and outside signers

Phones, smart cards and most key services sign with P-256, and a validator knew only Ed25519. So every key lay in a file, or in one browser with no backup.

**A key of another kind is named by a hash, and shows itself in its signature.** The name has 32 bytes and stands wherever an Ed25519 key does. Policies, intents, owners and addresses did not change, and a passkey needs no record in the ledger.

| Question | Choice | Why not the other |
|---|---|---|
| Where is the kind? | In the signature's envelope, and in the name's hash | In the intent, every format that holds a key would change, and clients of 0.7.0 could not read a service that a passkey has published |
| How do earlier rules treat an envelope? | As a version 2 intent: it is left out of the cut | A validator of 0.7.0 cannot decode it, and both must get the same cut |
| How is the client data checked? | By its fixed start | Two JSON parsers that disagree would fork the network |
| Is the origin checked? | No, only the site's hash | The browser ties one to the other, and a list of origins would need state |
| How does another device learn the public key? | From two signatures | A server's table of keys would be one more thing to lose. One signature fits two keys |
| Where does the command learn of a signer? | From a key file that names the program | `--signer` already names a co-signer, and an option cannot say which of an account's owners it means |

On one shared core, a loop of 8,000 took 48–54 µs for P-256 and 31–39 µs for Ed25519 without the vector unit. The door weighs an envelope as three signatures. A cut's weight counts no signatures, since they are checked before it.

Validators verify with AWS-LC, and TypeScript with noble. Both gave the expected verdict on all 332 cases made from Wycheproof's `ecdsa_secp256r1_sha256_p1363_test.json`, where a valid signature with a high `s` must fail and its twin must pass. That was run once. `vectors/credentials.txt` holds both to the rules of the envelope.

The command could tell a pasted address from a public key by whether it was a point of the curve. A name is any 32 bytes, so it now does that only for hexadecimal.
