# A file of recipients lost one in silence

**Found by** an outside test of rights and bad input.

**How it showed.** A file had two lines as `age-keygen` prints them, `Public key: age1...`. The second had a remark after it, two spaces before it, or had lost a letter. `seam archive` exited 0 and deleted the keys, and the escrow identity could not read them back.
The same test saw `--identity age-secret-key-prod.txt` refused, as though the name were a key.

**The cause.** One function read both kinds of file. It passed over any bad line that began with `Public key: `, which is right only among identities. And any argument that contained `age-secret-key-` counted as a key.

**The fix.** Each kind of file has a function of its own. Among recipients every line is used or refused by its number. So is `# public key: age1...`, the remark that heads an identity's file, unless that recipient also has a line: whoever copies it means it to be used.
An argument counts as a private key only if no file has that name, and it goes on as a key does.

**The tests** are `TestNoRecipientIsPassedOver` and `TestKeyFileMayBeNamedLikeAKey`.
