import unittest
from pathlib import Path

from .late_feeds import END, START, LateFeeds
from .trial import MS

FEEDS = LateFeeds("yard", range(0, 24, 12), delay_ms=150, period_ms=100)


def records(sender, tag):
    return [{"kind": "timeout", "sender": sender, "tag": {"time_ns": tag}},
            {"kind": "tardy", "sender": sender, "intended": {"time_ns": tag}}]


def all_but_the_last_tick():
    return [record for sender in ("yard[0]", "yard[12]") for tag in range(START, END - 100 * MS, 100 * MS)
            for record in records(sender, tag)]


class Accounts(unittest.TestCase):
    def expect(self, listed, **differences):
        clean = {"late_messages": 80, "in_time": 2, "direct": 78, "incident_timeouts": 78, "unreported": 0,
                 "other_tardy": 0}
        self.assertEqual(FEEDS.account(Path(), listed), clean | differences)

    def test_the_last_messages_may_be_in_time(self):
        self.expect(all_but_the_last_tick())

    def test_but_one_that_was_timed_out_must_be_reported(self):
        self.expect(all_but_the_last_tick() + records("yard[0]", END - 100 * MS)[:1],
                    in_time=1, direct=79, incident_timeouts=79, unreported=1)

    def test_a_message_with_the_whole_delay_must_be_reported(self):
        self.expect(all_but_the_last_tick()[2:], direct=77, incident_timeouts=77, unreported=1)

    def test_a_second_report_is_one_too_many(self):
        self.expect(all_but_the_last_tick() + records("yard[0]", START)[1:], other_tardy=1)

    def test_another_sender_or_time_is_not_direct(self):
        self.expect(all_but_the_last_tick() + records("yard[1]", START) + records("yard[0]", END),
                    incident_timeouts=80, other_tardy=2)
