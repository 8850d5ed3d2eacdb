# A certificate of one day expired with no warning

**Found by** an outside test of rights. The operator's own authority signed for 24 hours, and backdated by a minute.

**How it showed.** With 15 minutes left, `seam_certificate_due` was 0 and the log was silent.

**The cause.** Seam backdates its own certificates by a day, and took a day off any life that was longer than that. This one then seemed to last a minute.

**The fix.** Seam's certificates say in a comment that they are backdated, and only those lose the day. One of release 0.4 has no comment, and is known by its issuer's name and its key usage. The first fix lacked that, and an independent test found such a certificate of 8 hours due from its first second.

**The tests** are `TestAnotherAuthoritysCertificateIsDueInItsLastQuarter` and `TestCertificateOfRelease04IsDueInItsLastQuarter`.
