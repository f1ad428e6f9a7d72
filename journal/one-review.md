# One review, and defaults that spend nothing unnamed

**Problem.** Model testers showed about twenty ways in which a command of 0.6.0 displayed one thing and signed, or vouched for, another. Each command had gathered its own facts:
`name` did not follow imports and `call` did, `terms` knew no upgrades, and `sign` guessed what was posted from the arguments.

**Decision.** Facts come from the signed bytes and what they pin, by shared code: `Review` for the source, `Powers` for who can replace or freeze, and `ContractReport` for what has become of a contract.
What could not be compared is `unchecked`. `DeceptionTest` changes each byte of a deployment, and each field of a receipt and a balance.

| Question | Weighed | Chosen, and why |
|---|---|---|
| [Which asset a stack is of](bugs/call-draws-any-asset.md) | A prompt; letting a service's own asset pass | Only the token is a default. Scripts cannot answer a prompt, and a bank's dollars are as dear when the bank takes them |
| [What a plain signature gives](bugs/plain-sign-draws-on-a-sponsor.md) | Guarding only keys that are not the caller; guarding every key | The file's writer chooses the caller, so that is no guard. Guarding every key would refuse one's own transfers. So the guard is for deployments that were read from bytes |
| [A purse that is left out](bugs/forgotten-purse-draws-on-the-caller.md) | Demanding every purse | That would break every `purse wallet`. It is refused only where another signer has no purse, or two parties would be one |
