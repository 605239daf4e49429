"""New Python code for a running federation, through `apply`."""

import json
import unittest

from local_cluster import cluster_of, first, tagwarden, wait_for

MODULE = """
import enum, os, time
import tagwarden as tw
import limits

Mode = enum.IntEnum("Mode", "{modes}")
{top}

class Guard(tw.Federate):
    tick = tw.Timer(period=50 * tw.ms)
    command = tw.Output(int)
    mode = tw.Output(Mode)

    @tw.on(tick, writes=[command])
    def decide(self):
        {decide}

class Drive(tw.Sink):
    command = tw.Input(int)

    def open(self):
        {open}

    @tw.on(command)
    def obey(self, command):
        {obey}

    def fail_safe(self):
        {fail_safe}
"""
FILE = """
module = "crane.py"
files = ["limits.py"]
federate.guard = { type = "Guard", count = 5 }
federate.drive = { type = "Drive"%s }
connect = [{ from = "guard[4].command", to = "drive.command" }]
"""
DEVICE = FILE % ', pin = "node2", deadline = "1s", command_period = "50ms"'
WELL = {"decide": "self.command.set(limits.SPEED)", "open": "pass", "obey": "pass", "fail_safe": "pass",
        "modes": "SLOW", "top": ""}


class Deploying(unittest.TestCase):
    def start(self, file, **code):
        self.cluster = self.enterContext(cluster_of(file))
        self.write(**code)
        self.client = self.enterContext(self.cluster.start("--nodes=3"))
        self.await_health()

    def write(self, speed=1, **code):
        folder = self.cluster.folder
        (folder / "crane.py").write_text(MODULE.format(**WELL | code).replace("FOLDER", str(folder)))
        (folder / "limits.py").write_text(f"SPEED = {speed}")

    def command(self, *words):
        return tagwarden(*words, "--cluster", self.cluster.data / "cluster.toml")

    def await_health(self):
        wait_for("health", lambda: self.command("status").returncode == 0)


class ApplyTest(Deploying):
    def expect(self, result, cause="", option="--trial=0s"):
        done = self.command("apply", self.cluster.file, "--json", option)
        told = json.loads(done.stdout.splitlines()[-1])
        self.assertEqual(told["result"], result, told)
        self.assertIn(cause, "".join(told["obstacles"]))

    def speed(self):
        with self.client.subscribe("guard[4].command") as commands:
            return first(commands, 1)[0].value

    def test_edited_files_come_into_force_and_outlast_a_restart_with_the_old_ones(self):
        self.start(FILE % "")
        self.write(speed=2, obey="open('FOLDER/obeyed', 'w').close()")
        self.expect("in force")
        self.assertEqual(self.speed(), 2)
        self.assertTrue((self.cluster.folder / "obeyed").exists())
        self.write()
        self.assertEqual(self.command("restart").returncode, 0)
        self.assertEqual(self.speed(), 2)
        self.expect("in force")
        self.assertEqual(self.speed(), 1)

    def test_bad_code_goes_back_or_is_refused(self):
        self.start(FILE % "")
        for code, result, cause in (({"decide": "1 / 0"}, "went back", "ZeroDivisionError"),
                                    ({"open": "1 / 0"}, "went back", "drive")):
            self.write(speed=2, **code)
            self.expect(result, cause, "--trial=1s")
            self.await_health()
            self.assertEqual(self.speed(), 1)

    def test_code_that_starves_a_device_with_no_budget_goes_back(self):
        self.start(DEVICE)
        self.write(decide="pass")
        self.expect("went back", "no command", "--trial=1s")
        self.await_health()

    def test_a_device_gets_its_code_only_with_a_stop(self):
        self.start(DEVICE)
        self.write(open="open('FOLDER/opened', 'w').close()")
        self.expect("in force")
        self.assertFalse((self.cluster.folder / "opened").exists())
        self.expect("in force", option="--stop")
        self.assertTrue((self.cluster.folder / "opened").exists())

    def test_an_enumerator_may_be_added_but_its_number_never_gets_another_name(self):
        self.start(FILE % "")
        self.write(modes="SLOW FAST")
        self.expect("in force")
        self.write()
        self.expect("in force")
        self.write(modes="SLOW BACK")
        self.expect("refused", "was fast, and is now back")


if __name__ == "__main__":
    unittest.main()
