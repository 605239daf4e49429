"""Writes a folder from which each of many hosts runs its node of the port. See docs/many-machines.md."""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from .driver import number_from
from .files import write_federation
from .layout import lay_out
from .processes import BUILD, TAGWARDEN

SCRIPTS = Path(__file__).resolve().parent.parent
# These must match the host's own loader.
C_LIBRARIES = {"libc.so.6", "libm.so.6"}


def parse(arguments: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="examples/port/kit", description=__doc__, allow_abbrev=False)
    add = parser.add_argument
    add("cluster", type=Path, help="the cluster file")
    add("out", type=Path, help="a folder that does not exist yet")
    add("--scale", type=number_from(float, 0.001, 50), default=1.0, metavar="X")
    add("--seed", type=number_from(int, 0, 2**63 - 1), default=1, metavar="N")
    add("--unaligned", action="store_true")
    add("--free-running", action="store_true")
    return parser.parse_args(arguments)


def copy_programs(out: Path) -> None:
    for program in (TAGWARDEN, BUILD / "lib" / "port.so"):
        subprocess.run(["strip", "--strip-debug", "-o", out / program.name, program], check=True)
    (out / "lib").mkdir()
    needed = subprocess.run(["ldd", TAGWARDEN], check=True, stdout=subprocess.PIPE, text=True).stdout
    for name, path in re.findall(r"(\S+) => (/\S+)", needed):
        if name not in C_LIBRARIES:
            shutil.copy(path, out / "lib" / name)
    for script in ("host", "trial"):
        shutil.copy(SCRIPTS / f"{script}.sh", out / script)


def write_kit(options: argparse.Namespace) -> None:
    options.out.mkdir(parents=True)
    cluster = shutil.copy(options.cluster, options.out / "cluster.toml")
    subprocess.run([TAGWARDEN, "certify", "--cluster", cluster], check=True, stdout=subprocess.DEVNULL)
    layout = lay_out(options.scale, options.seed, options.unaligned, options.free_running, 1)
    with tempfile.TemporaryDirectory() as folder:
        federation = write_federation(layout, Path(folder), None)
        with federation.open("a") as file:
            # The hosts' summaries check the whole run.
            file.write('\n[retention]\nreplay_window = "1h"\n')
        subprocess.run([TAGWARDEN, "pack", federation, "--cluster", cluster, "--out", options.out / "pack"],
                       check=True)
    copy_programs(options.out)


def main(arguments: list[str]) -> int:
    try:
        write_kit(parse(arguments))
    except (OSError, subprocess.CalledProcessError) as error:
        print(f"kit: {error}", file=sys.stderr)
        return 1
    return 0
