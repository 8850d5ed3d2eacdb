import re
from dataclasses import dataclass

from . import _input as check
from ._transaction import Is, Transaction

PREFIX = "hold/"


@dataclass(frozen=True)
class Hold:
    """Money that is set aside until a time. It lies in a counter of its own, PREFIX/EXPIRY/ID/PAYER, so the books still add up.

    The key names the expiry and the payer, so no caller can get those wrong, and a scan finds the holds that are due.
    Each step is a transaction for commit, to which you may add your own lines.
    """

    id: str
    payer: str
    # In Unix nanoseconds. Take it once from now(), and save it with the ID.
    expires_at: int
    prefix: str = PREFIX

    def __post_init__(self) -> None:
        if not check.text("the hold's ID", self.id) or "/" in self.id:
            check.refuse("the hold's ID", 'some text without a "/"', self.id)
        for name in "id", "payer", "prefix":  # a member of an Enum would be formatted by its name
            object.__setattr__(self, name, check.text(f"the hold's {name}", getattr(self, name)))
        _time_key(self.prefix, self.expires_at)

    @property
    def key(self) -> str:
        return f"{_time_key(self.prefix, self.expires_at)}/{self.id}/{self.payer}"

    @staticmethod
    def of(key: str, prefix: str = PREFIX) -> "Hold":
        """Returns the hold that has a key."""
        parts = re.fullmatch(re.escape(prefix) + r"([0-9]{19})/([^/]+)/(.+)", check.text("the key", key), re.DOTALL)
        return Hold(parts[2], parts[3], int(parts[1]), prefix) if parts else check.refuse("the key", "that of a hold", key)

    @staticmethod
    def expired(now: int, prefix: str = PREFIX) -> tuple[str, str]:
        """The start and the end of the holds that expired before a time."""
        return prefix + "0", _time_key(prefix, now)

    def authorize(self, amount: int, *, wide: bool = False) -> Transaction:
        """Takes the amount from the payer, who must have it. wide is as in an add."""
        hold = Transaction().before(self.expires_at).when(self.key, Is(exists=False)).balanced()
        return hold.add(self.payer, -_positive(amount), min=0, must_exist=True, wide=wide).add(self.key, amount, wide=wide)

    def capture(self, payee: str, amount: int, *, wide: bool = False) -> Transaction:
        """Pays some or all of what is left. It is declined from the moment of the expiry, whether or not the hold has been released."""
        return Transaction().before(self.expires_at).transfer(self.key, payee, _positive(amount), wide=wide).balanced()

    def void(self, left: int) -> Transaction:
        """Gives the payer what is left, which is the value that you read from key. If that has changed it is declined, so read again.

        The payer must exist, and may have become wide since.
        """
        left = check.integer("what is left", left, 128)
        return Transaction().when(self.key, Is(value=f"{left:d}")).add(self.payer, left, must_exist=True, wide=True).delete(self.key)

    def release(self, left: int) -> Transaction:
        """Is void, but is declined before the expiry."""
        return self.void(left).not_before(self.expires_at)


def _time_key(prefix: str, time: int) -> str:
    if check.integer("the time", time) < 10**18:
        check.refuse("the time", "in Unix nanoseconds", time)
    return f"{check.text('the prefix', prefix)}{time:d}"


def _positive(amount: int) -> int:
    return amount if check.integer("the amount", amount, 128) > 0 else check.refuse("the amount", "positive", amount)
