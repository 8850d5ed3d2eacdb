# Certificates and credentials that can be looked after

**The problem.** A trial as a new user found that certificates always lasted five years, that nothing listed them, and that nothing warned before a caller's expired. Backups could not use a machine's role, which some companies require.
A `credential_process` also ran again for every piece of work.

## Certificates

| question | options | choice |
| --- | --- | --- |
| What does the list read? | The holders' folders, or a copy that the authority keeps. | Both. A folder that was handed out and deleted could otherwise be neither listed nor revoked. |
| Which callers does a node watch? | Those connected at a scrape, or those of the last day. | The last 25 hours, since a nightly job is never connected at a scrape. It keeps the last connection of each name, so a renewal clears the alert at once. |
| A series for each name? | That names the caller in the alert, but has no bound. | One count and one time. The log has the names. |
| When is one due? | A fixed 30 days would alert for the whole life of a short certificate. | Under 30 days and under a quarter of its life. |
| Does expiry end a connection? | That would make a wrong clock an outage. | No, as before. Revoking does. |

## Roles

The library's provider covers a web identity, a container and a machine. `SEAM_S3_CREDENTIALS=role` chooses it, in the environment of the process that uses it.
An option in the place's name lost: an admin's command would then make every node call its metadata service. Falling back to a role when there are no keys lost too, since a typing mistake would reach out unasked.

The credentials now outlast the buckets. The library renews them at four fifths of their life, and still reads a file of lasting keys for each request.
All four kinds are tested against a mock on loopback, and none against AWS.
