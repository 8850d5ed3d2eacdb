# A certificate of one day expired with no warning

**Found by** an outside test of rights. The operator's own authority signed for 24 hours, and backdated by a minute.

**How it showed.** With 15 minutes left, `seam_certificate_due` was 0 and the log was silent.

**The cause.** Seam backdates its own certificates by a day, and took a day off any life that was longer than that. This one then seemed to last a minute.

**The fix.** Seam's certificates say in a comment that they are backdated, and only those lose the day. One from an earlier release has no comment, and may be due up to six hours early.

**The test** is `TestAnotherAuthoritysCertificateIsDueInItsLastQuarter`.
