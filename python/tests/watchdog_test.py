import ctypes
import functools
import itertools
import os
import queue
import select
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from contextlib import suppress
from unittest import mock

import tagwarden as tw
from local_cluster import PATIENCE, wait_for

HOUR = 3600 * tw.second
CONTROLLER = """
import os, signal, sys, time
import tagwarden as tw

def alarm():
    time.sleep(0.01)
    os.write(1, b"ALARM ")

os.set_blocking(1, False)
with tw.Watchdog(tw.Device(period=10**13, deadline=10**13, write=(1, b"STOP "), on_lapse=alarm)) as dog:
    dog.supervise(tw.Tag(1), 0, lambda fresh: os.write(1, b"GO "))
    exec(sys.argv[1])
    time.sleep(3600)
"""
guarded = functools.partial(tw.Device, has_own_watchdog=True)


class EndTest(unittest.TestCase):
    def end_by(self, code):
        ended = subprocess.run([sys.executable, "-c", CONTROLLER, code], stdout=subprocess.PIPE, text=True,
                               timeout=PATIENCE, start_new_session=True)
        return ended.returncode, ended.stdout.split()

    def test_a_signal_that_ends_the_program_fires_the_fail_safes_first(self):
        for number in signal.SIGTERM, signal.SIGHUP:
            code, words = self.end_by(f"os.kill(os.getpid(), {number})")
            self.assertEqual((code, words[:3]), (-number, ["GO", "STOP", "ALARM"]))

    def test_the_programs_own_handler_decides(self):
        self.assertEqual(self.end_by("signal.signal(15, lambda *_: sys.exit(7)); signal.raise_signal(15)"),
                         (7, ["GO", "STOP", "ALARM"]))

    def test_a_handler_that_has_been_put_back_still_fires_them(self):
        code, words = self.end_by("signal.signal(15, signal.signal(15, signal.SIG_IGN))\n"
                                  "on = lambda: int(open('/proc/self/stat').read().split()[33]) >> 14 & 1\n"
                                  "for _ in range(3000): on() or time.sleep(0.01)\n"
                                  "signal.raise_signal(15)")
        self.assertEqual((code, words[:3]), (-15, ["GO", "STOP", "ALARM"]))

    def test_the_write_outlives_the_program(self):
        self.assertEqual(self.end_by("os.killpg(0, 9)"), (-9, ["GO", "STOP"]))
        self.assertEqual(self.end_by("os._exit(3)"), (3, ["GO", "STOP"]))
        self.assertEqual(self.end_by("os.execlp('true', 'true')"), (0, ["GO", "STOP"]))

    def test_a_controller_that_stops_its_device_by_code_has_a_command_for_when_it_is_killed(self):
        device = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        device.bind(("127.0.0.1", 0))
        device.settimeout(PATIENCE)
        connect = f"import socket; line = socket.socket(type=2); line.connect({device.getsockname()})\n"
        program = connect + """
import itertools, sys, time, tagwarden as tw
device = tw.Device(period=10**13, deadline=10**13, on_lapse=lambda: line.send(b"STOP"),
                   command=[sys.executable, "-c", sys.argv[1]])
with tw.Watchdog(device) as watchdog:
    for number in itertools.count(1):
        watchdog.supervise(tw.Tag(number), 0, lambda fresh: fresh and line.send(b"GO"))
        time.sleep(0.02)
"""
        stop = connect + "line.send(b'STOP')"
        with subprocess.Popen([sys.executable, "-c", program, stop]) as controller:
            self.addCleanup(controller.kill)
            self.assertEqual([device.recv(9) for _ in range(5)], [b"GO"] * 5)
            controller.kill()
        self.assertLessEqual(set(iter(lambda: device.recv(9), b"STOP")), {b"GO"})

    def test_the_write_is_made_while_the_program_is_suspended(self):
        program = CONTROLLER.replace("10**13", "10**8")
        device, wire = map(self.enterContext, socket.socketpair())
        device.settimeout(PATIENCE)
        code = "os.write(1, b'PAUSE '); os.kill(os.getpid(), signal.SIGSTOP)"
        controller = self.enterContext(subprocess.Popen([sys.executable, "-c", program, code], stdout=wire))
        self.addCleanup(controller.kill)
        heard = b""
        while heard.partition(b"PAUSE")[2].count(b"STOP") < 3:
            heard += device.recv(99)

    def test_no_write_goes_to_a_file_that_has_got_a_closed_lines_number(self):
        device, wire = map(self.enterContext, socket.socketpair())
        wire.setblocking(False)
        file = self.enterContext(tempfile.TemporaryFile())
        with self.assertLogs("tagwarden"), tw.Watchdog(
                tw.Device(period=HOUR, deadline=HOUR, write=(wire.fileno(), b"STOP"))):
            os.dup2(file.fileno(), wire.fileno())
        self.assertEqual(os.fstat(file.fileno()).st_size, 0)

    def test_the_write_is_made_though_the_program_has_set_its_line_to_block(self):
        device, wire = map(self.enterContext, socket.socketpair())
        wire.setblocking(False)
        device.settimeout(PATIENCE)
        with tw.Watchdog(tw.Device(period=HOUR, deadline=HOUR, write=(wire.fileno(), b"STOP"))):
            wire.setblocking(True)
        self.assertEqual(device.recv(4), b"STOP")

    def end_with_full_line(self, code):
        """Returns the device's end of the line, and the program's."""
        device, wire = (self.enterContext(open(end, mode, 0)) for end, mode in zip(os.pipe(), ("rb", "wb")))
        fill = ("import contextlib\nwith contextlib.suppress(BlockingIOError):\n"
                "    while True: os.write(1, b' ')\n")
        subprocess.run([sys.executable, "-c", CONTROLLER, fill + code], stdout=wire,
                       stderr=subprocess.DEVNULL, timeout=PATIENCE, start_new_session=True)
        return device, wire

    def test_the_last_write_waits_for_room_however_long_after_the_end(self):
        for code in "os.killpg(0, 9)", "sys.exit()":
            with self.subTest(code):
                device, wire = self.end_with_full_line(code)
                wire.close()
                time.sleep(2)
                self.assertEqual(device.read().split(), [b"GO", b"STOP"])

    def test_a_last_write_that_tcp_still_holds_arrives_though_the_program_left_input_unread(self):
        for code in "os.killpg(0, 9)", "os.kill(os.getpid(), 15)", "sys.exit()":
            with self.subTest(code), socket.socket() as server, socket.socket() as wire:
                server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
                server.bind(("127.0.0.1", 0))
                server.listen()
                wire.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 200_000)
                wire.connect(server.getsockname())
                device = self.enterContext(server.accept()[0])
                device.settimeout(PATIENCE)
                device.sendall(b"battery 80")
                wire.sendall(b" " * 50_000)  # More than the device has room for, so the stop waits behind it.
                subprocess.run([sys.executable, "-c", CONTROLLER, code], stdout=wire, timeout=PATIENCE,
                               start_new_session=True)
                wire.close()
                time.sleep(0.5)
                heard = b""
                with suppress(ConnectionResetError):
                    while more := device.recv(65536):
                        heard += more
                self.assertEqual(heard.split()[:2], [b"GO", b"STOP"])

    def test_a_last_write_that_can_never_succeed_keeps_no_port(self):
        with socket.socket(type=socket.SOCK_DGRAM) as wire:  # It has no peer.
            wire.bind(("127.0.0.1", 0))
            wire.setblocking(False)
            address = wire.getsockname()
            tw.Watchdog(tw.Device(period=HOUR, deadline=HOUR, write=(wire.fileno(), b"STOP"))).close()

        def is_free():
            with socket.socket(type=socket.SOCK_DGRAM) as successor, suppress(OSError):
                successor.bind(address)
                return True

        wait_for("its port", is_free)

    def test_a_watchdog_keeps_no_line_open(self):
        device, wire = map(self.enterContext, socket.socketpair())
        wire.setblocking(False)
        device.settimeout(PATIENCE)
        with tw.Watchdog(tw.Device(period=HOUR, deadline=HOUR, write=(wire.fileno(), b"STOP"))):
            os.dup2(self.enterContext(open(os.devnull, "w")).fileno(), wire.fileno())
            self.assertEqual(device.recv(4), b"")


class WatchdogTest(unittest.TestCase):
    def test_the_write_needs_no_gil(self):
        device, wire = os.pipe()
        os.set_blocking(wire, False)
        got = ctypes.create_string_buffer(4)
        read_with_gil = ctypes.PyDLL(None).read
        with tw.Watchdog(tw.Device(period=100 * tw.ms, deadline=tw.ms, write=(wire, b"STOP"))):
            read_with_gil(device, got, 4)
        self.assertEqual(got.raw, b"STOP")

    def test_only_fresh_commands_count_and_each_lapse_fires_once(self):
        lapses = queue.Queue()
        fresh = []
        with tw.Watchdog(guarded(period=HOUR, deadline=tw.ms, on_lapse=lambda: lapses.put("slow")),
                         guarded(period=tw.ms, deadline=tw.ms, on_lapse=lambda: lapses.put("fast"))) as dog:
            for at, lag in (1, 0), (1, 0), (2, 2 * tw.ms), (3, 0):
                dog.supervise(tw.Tag(at), lag, fresh.append)
            self.assertEqual(fresh, [True, False, False, True])
            self.assertEqual(lapses.get(timeout=PATIENCE), "fast")
            with self.assertRaises(ZeroDivisionError):
                dog.supervise(tw.Tag(1), 0, lambda _: lapses.get(timeout=PATIENCE) and 1 / 0, device=1)
            self.assertEqual(lapses.get(timeout=PATIENCE), "fast")  # So that the command cannot undo it.
        self.assertCountEqual(lapses.queue, ["slow", "fast"])  # For closing.

    def test_an_on_lapse_that_blocks_holds_up_no_other(self):
        other = threading.Event()
        seen = queue.Queue()
        with tw.Watchdog(guarded(period=1, deadline=1, on_lapse=lambda: seen.put(other.wait(PATIENCE))),
                         guarded(period=1, deadline=1, on_lapse=other.set)):
            self.assertTrue(seen.get())

    def test_no_command_is_fresh_until_on_lapse_has_returned(self):
        answered = threading.Event()
        tags, verdicts = map(tw.Tag, itertools.count(1)), []

        def is_fresh(lag=0):
            dog.supervise(next(tags), lag, verdicts.append)
            return verdicts[-1]

        with tw.Watchdog(guarded(period=1, deadline=HOUR, on_lapse=lambda: answered.wait(PATIENCE))) as dog:
            try:
                self.assertTrue(is_fresh(HOUR))  # It lapses at once.
                self.assertEqual([is_fresh(), is_fresh()], [False, False])
            finally:
                answered.set()
            wait_for("a fresh command", is_fresh)

    def test_a_command_that_overlaps_a_lapse_is_followed_by_the_write_though_on_lapse_is_stuck(self):
        device, wire = os.pipe()
        os.set_blocking(wire, False)
        lapsed, answered = threading.Event(), threading.Event()
        with tw.Watchdog(tw.Device(period=1, deadline=HOUR, write=(wire, b"S"),
                                   on_lapse=lambda: (lapsed.set(), answered.wait(PATIENCE)))) as dog:
            dog.supervise(tw.Tag(1), HOUR, lambda _: lapsed.wait(PATIENCE) and os.read(device, 1))
            written = select.select([device], [], [], PATIENCE / 2)[0]
            answered.set()
        self.assertTrue(written)

    def test_calls_that_are_each_too_brief_to_count_as_blocked_do_not_add_up(self):
        running, overlaps = [], []

        def brake():
            running.append(1)
            time.sleep(0.001)
            overlaps.append(len(running))
            running.pop()

        tw.Watchdog(*[guarded(period=HOUR, deadline=1, on_lapse=brake)] * 2000).close()
        self.assertEqual(len(overlaps), 2000)
        self.assertGreater(sum(each > 1 for each in overlaps), 1000)

    def test_closing_needs_no_new_thread(self):  # Python 3.12 starts none once the program is exiting.
        lapsed = threading.Event()
        dog = tw.Watchdog(guarded(period=HOUR, deadline=HOUR, on_lapse=lapsed.set))
        with mock.patch.object(threading.Thread, "start", side_effect=RuntimeError):
            dog.close()
        self.assertTrue(lapsed.is_set())

    def test_a_write_that_fails_is_tried_again(self):
        device, wire = (self.enterContext(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(2))
        device.bind(("127.0.0.1", 0))
        device.connect(device.getsockname())  # So it refuses the wire's packets, and the next write fails.
        wire.connect(device.getsockname())
        wire.setblocking(False)
        wire.send(b"GO")
        select.select([wire], [], [], PATIENCE)
        device.connect(wire.getsockname())
        device.settimeout(PATIENCE / 2)
        with tw.Watchdog(tw.Device(period=1, deadline=1, write=(wire.fileno(), b"STOP"))):
            self.assertEqual(device.recv(4), b"STOP")

    def test_a_write_that_keeps_failing_does_not_go_to_the_next_file_with_its_number(self):
        wire = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))  # It has no peer.
        wire.setblocking(False)
        read, journal = os.pipe()
        lapsed = threading.Event()
        with tw.Watchdog(tw.Device(period=1, deadline=1, write=(wire.fileno(), b"S"), on_lapse=lapsed.set)):
            self.assertTrue(lapsed.wait(PATIENCE))
            os.dup2(journal, wire.fileno())
            self.assertFalse(select.select([read], [], [], 0.3)[0])

    def test_the_write_waits_for_room(self):
        device, wire = os.pipe()
        os.set_blocking(wire, False)
        backlog = os.write(wire, bytes(1 << 20))
        lapsed = threading.Event()
        with tw.Watchdog(tw.Device(period=1, deadline=1, write=(wire, b"STOP"), on_lapse=lapsed.set)):
            self.assertTrue(lapsed.wait(PATIENCE))
            self.assertEqual(len(os.read(device, backlog)), backlog)
            self.assertTrue(select.select([device], [], [], PATIENCE)[0])
            self.assertEqual(os.read(device, 4), b"STOP")

    def test_other_threads_run_while_a_command_waits_for_a_fail_safe(self):
        def is_fresh_once_on_lapse_has_cleared_the_line():
            device, wire = os.pipe()
            os.set_blocking(wire, False)
            os.write(wire, bytes(1 << 20))
            verdicts = []
            with tw.Watchdog(tw.Device(period=1, deadline=HOUR, write=(wire, b"STOP"),
                                       on_lapse=lambda: os.read(device, 4096))) as dog:
                dog.supervise(tw.Tag(1), HOUR, verdicts.append)  # It lapses at once.
                dog.supervise(tw.Tag(2), 0, verdicts.append)
            return verdicts == [True, True]

        wait_for("a fresh command", is_fresh_once_on_lapse_has_cleared_the_line)

    def test_no_lapse_is_lost_among_many(self):
        calls = []
        tw.Watchdog(*[guarded(period=HOUR, deadline=1, on_lapse=lambda: calls.append(1))] * 20_000).close()
        self.assertEqual(len(calls), 20_000)

    def test_closing_during_a_command_stops_the_device_at_once_and_after_it(self):
        events = queue.Queue()
        dog = tw.Watchdog(guarded(period=HOUR, deadline=HOUR, on_lapse=lambda: events.put("stopped")))
        seen = []

        def act(fresh):
            dog.close()
            seen.append(events.get(timeout=PATIENCE))

        commander = threading.Thread(target=dog.supervise, args=[tw.Tag(1), 0, act], daemon=True)
        commander.start()
        commander.join(PATIENCE)
        self.assertEqual([*seen, events.get(timeout=PATIENCE)], ["stopped", "stopped"])

    def test_a_command_does_not_wait_for_an_on_lapse_that_needs_its_callers_lock(self):
        bus, acting, closing, braked = threading.Lock(), *(threading.Event() for _ in range(3))

        def brake():
            closing.set()
            with bus:
                braked.set()

        def obey():
            with bus:
                dog.supervise(tw.Tag(1), 0, lambda _: (acting.set(), closing.wait(PATIENCE)))

        dog = tw.Watchdog(guarded(period=HOUR, deadline=HOUR, on_lapse=brake))
        threading.Thread(target=obey, daemon=True).start()
        acting.wait(PATIENCE)
        threading.Thread(target=dog.close, daemon=True).start()
        self.assertTrue(braked.wait(PATIENCE))

    def test_a_child_does_not_hold_up_closing(self):
        watchdog = tw.Watchdog(guarded(period=HOUR, deadline=1, on_lapse=lambda: None))
        held, hold = os.pipe()
        if (child := os.fork()) == 0:
            os.close(hold)
            select.select([held], [], [], PATIENCE)
            os._exit(0)
        watchdog.close()
        self.assertEqual(os.waitpid(child, os.WNOHANG), (0, 0))
        os.close(hold)
        os.waitpid(child, 0)

    def test_a_command_that_would_never_run_is_refused(self):
        async def act(fresh):
            pass

        def steps(fresh):
            yield

        with tw.Watchdog(guarded(period=tw.ms, deadline=tw.ms, on_lapse=lambda: None)) as watchdog:
            for each in act, steps, lambda fresh: steps(fresh):
                with self.assertRaisesRegex(TypeError, "cannot be async"):
                    watchdog.supervise(tw.Tag(0, 0), 0, each)

    def test_a_device_that_could_not_be_stopped_is_refused(self):
        async def stop():
            pass

        class Brake:
            async def __call__(self):
                pass

        for why, settings in [("nanoseconds", {"period": 0.01, "on_lapse": print}),
                              ("cannot be async", {"period": 1, "on_lapse": stop}),
                              ("cannot be async", {"period": 1, "on_lapse": Brake()}),
                              ("cannot be async", {"period": 1, "on_lapse": functools.partial(Brake())}),
                              ("nothing would stop it", {"period": 1}),
                              ("would run on", {"period": 1, "on_lapse": print}),
                              ("a list", {"period": 1, "command": "brake --on"}),
                              ("blocks", {"period": 1, "write": (os.pipe()[1], b"x")})]:
            with self.assertRaisesRegex(ValueError, why):
                tw.Device(deadline=1, **settings)


if __name__ == "__main__":
    unittest.main()
