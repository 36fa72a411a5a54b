# Every role's secret yielded the monitoring password

Found by earlier reviews and checks. A volume's machine could read the status page and every node's profiles.

**Cause.** Each node checked the password by deriving it, so each role's file held its key.

**Fix.** The lines of `volume.secret` and `client.secret` hold a marked hash of the password in the key's position. A new format
version was rejected, because earlier releases could not parse it. The password is unchanged, and older files keep working.

**Test.** `rpc.TestRestrictedRolesVerifyThePasswordButCannotDeriveIt`.

**Cost.** `zalstore password` needs the operator's or a coordinator's secret. Older files yield the password until their generation
is retired. A volume or gateway of the second release that is given a new file expects another password for its profiles.
