import ctypes
import os
import queue
import unittest

import tagwarden as tw
from local_cluster import PATIENCE

HOUR = 3600 * tw.second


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
        with tw.Watchdog(tw.Device(period=HOUR, deadline=tw.ms, on_lapse=lambda: lapses.put("slow")),
                         tw.Device(period=tw.ms, deadline=tw.ms, on_lapse=lambda: lapses.put("fast"))) as dog:
            for time, lag in (1, 0), (1, 0), (2, 2 * tw.ms), (3, 0):
                dog.supervise(tw.Tag(time), lag, fresh.append)
            self.assertEqual(fresh, [True, False, False, True])
            self.assertEqual(lapses.get(timeout=PATIENCE), "fast")
            with self.assertRaises(ZeroDivisionError):
                dog.supervise(tw.Tag(1), 0, lambda _: lapses.get(timeout=PATIENCE) and 1 / 0, device=1)
            self.assertEqual(lapses.get(timeout=PATIENCE), "fast")  # So that the command cannot undo it.
        self.assertEqual(list(lapses.queue), ["slow", "fast"])  # For closing.

    def test_a_device_that_could_not_be_stopped_is_refused(self):
        for why, settings in [("nanoseconds", {"period": 0.01, "on_lapse": print}),
                              ("nothing would stop it", {"period": 1}),
                              ("blocks", {"period": 1, "write": (os.pipe()[1], b"x")})]:
            with self.assertRaisesRegex(ValueError, why):
                tw.Device(deadline=1, **settings)


if __name__ == "__main__":
    unittest.main()
