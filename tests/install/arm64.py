"""The vehicle of c_test.py as an arm64 program, under emulation. Run `./dev package arm64` first."""

import shutil
import unittest

import c_test
from scratch import BUILD

ARM64 = BUILD / "arm64"


class Arm64Test(c_test.CTest):
    BUS = ""  # The emulator cannot start the process that would write to it after a crash.

    def build_second_vehicle(self):
        self.shell(f"""for package in '{ARM64}'/packages/*.deb; do dpkg-deb -x "$package" arm64; done
                       aarch64-linux-gnu-gcc --sysroot='{ARM64}/root' vehicle.c -Iarm64/usr/include \
                           -Larm64/usr/lib -ltagwarden-c -o arm64/c_vehicle""")
        emulator = shutil.which("qemu-aarch64")
        return f"{emulator} -L '{ARM64}/root' -E LD_LIBRARY_PATH=arm64/usr/lib arm64/c_vehicle"


if __name__ == "__main__":
    unittest.main(argv=["arm64", "-k", "vehicle"])
