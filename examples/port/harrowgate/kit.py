"""Writes a folder from which each of many hosts runs its node of the port.

See docs/internals/many-machines.md.
"""

import argparse
import json
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from .driver import number_from
from .files import write_federation
from .fleet_hosts import write_orders
from .layout import lay_out
from .probe import write_shape
from .processes import TAGWARDEN, VEHICLES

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
    add("--surge", type=number_from(int, 2, 1000), nargs="?", const=3, default=0, metavar="N")
    add("--vehicles-on", type=lambda text: text.split(","), default=[], metavar="HOST,...",
        help="make each machine a client, and share them out among these hosts")
    add("--radio", action="store_true", help="plan for a radio between those hosts and the nodes")
    return parser.parse_args(arguments)


def copy_programs(out: Path) -> None:
    for program in (TAGWARDEN, VEHICLES, VEHICLES.with_name("port_probe")):
        subprocess.run(["strip", "--strip-debug", "-o", out / program.name, program], check=True)
    (out / "lib").mkdir()
    needed = subprocess.run(["ldd", TAGWARDEN, VEHICLES], check=True, stdout=subprocess.PIPE,
                            text=True).stdout
    for name, path in re.findall(r"(\S+) => (/\S+)", needed):
        if name not in C_LIBRARIES:
            shutil.copy(path, out / "lib" / name)
    for script in ("host", "trial"):
        shutil.copy(SCRIPTS / f"{script}.sh", out / script)
    shutil.copytree(SCRIPTS / "harrowgate", out / "harrowgate", ignore=shutil.ignore_patterns("*_test.py"))


def write_kit(options: argparse.Namespace) -> None:
    options.out.mkdir(parents=True)
    cluster = shutil.copy(options.cluster, options.out / "cluster.toml")
    subprocess.run([TAGWARDEN, "certify", "--cluster", cluster], check=True, stdout=subprocess.DEVNULL)
    shape = [options.scale, options.seed, options.unaligned, options.free_running, options.surge or 1]
    (options.out / "layout.json").write_text(json.dumps(shape))
    layout = lay_out(*shape)
    write_orders(options.out, layout, options.vehicles_on)
    write_shape(options.out, layout, options.vehicles_on)
    with tempfile.TemporaryDirectory() as folder:
        federation = write_federation(layout, Path(folder), None, seats=bool(options.vehicles_on),
                                      radio=options.radio)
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
