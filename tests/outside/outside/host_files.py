"""The federation file and the module that lie on the hosts. No start may take anything from them."""

import random
import re
import shutil
from pathlib import Path

from .editions import MARK, next_edition

STRAY = 1000  # No edition that is applied has so high a number.


class HostFiles:
    def __init__(self, folder: Path, federation: Path, libraries: Path) -> None:
        self.text = federation.read_text()
        name = re.findall(r'(?m)^module = "(.*)"', self.text)[0]
        self.federation, self.module, self.built = folder / federation.name, folder / name, libraries / name
        folder.mkdir()
        self.put_back()

    def put_back(self) -> None:
        self.federation.write_text(self.text)
        shutil.copyfile(self.built, self.module)

    def put_other_code(self, from_ns: int) -> None:
        """It computes as the first edition does until that tag time, or never if that is 0."""
        self.put_back()
        next_edition(self.module, from_ns, 1 if from_ns else STRAY)

    def spoil(self, dice: random.Random) -> str:
        """Returns what it has done. Files are overwritten in place, as `cp` does it."""
        self.put_back()
        harm = dice.choice(["other code", "other code", "other params", "garbage", "deleted", "none"])
        victims = dice.choice([[self.module], [self.federation], [self.module, self.federation]])
        if harm == "other code" and MARK in self.module.read_bytes():
            self.put_other_code(0)
        elif harm == "other params":
            self.federation.write_text(
                re.sub(r'(?m)^type = "(Relay|Watch)"$', rf"\g<0>\nparams.tariff = {STRAY}", self.text))
        elif harm == "garbage":
            for path in victims:
                path.write_bytes(dice.randbytes(dice.choice([0, 5000])))
        elif harm == "deleted":
            for path in victims:
                path.unlink()
        else:
            return "none"
        return harm
