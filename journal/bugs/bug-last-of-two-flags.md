# Of two values for one flag, the last won in silence

**Found by** the independent test of the clients.

**How it showed.** `seam certs issue ann --role reader --role admin` made an admin's certificate.

**The cause.** The library keeps a flag's last value. [The first fix](bug-arguments-dropped-in-silence.md) listed four flags that may not come twice, and so left `--role`, `--to`, `--at`, `--certs` and the rest.

**The fix.** Every flag that holds one value refuses a different second one, and the exceptions are listed instead.

| where the last still counts | why |
| --- | --- |
| `seam start` | The systemd unit puts `$OPTIONS` after its own `--data` and `--zone`. A node that overrides one there would not start after an upgrade. |
| `seam bench` | The scripts put their caller's flags after their own, and a command in docs/performance.md overrides two. |
| `--timeout` | A wrapper may add one to every command, and it does not choose what a command acts on. |

**The cost.** A script that overrides any other flag by repeating it now exits with 2.

**The test** is `TestFlagWithTwoValuesIsRefused`.
