import time

from rig import LEDGER, Rig, items, main, text


def run(control):
    with Rig(LEDGER) as r:
        r.boot()
        r.broker(f"allow_anonymous true\nmax_qos {1 if control else 0}\n")
        r.listen("out", "device")
        bridge = r.bridge('[[out]]\ndurable = "books"\ntopic = "out"\n', wait=False)
        assert r.publish(items(1, 3)) == 3
        time.sleep(8)
        calls = text("broker.log").count(" as quay-out")
        return (
            bridge.poll() is None and calls > 3,
            (
                f"{len(r.lines('device'))} of 3 events came; the bridge connected {calls} times in 8 s,"
                f" {'runs on' if bridge.poll() is None else f'ended with {bridge.poll()}'}, and said"
                f" {sorted(set(text('bridge.err').splitlines()))}"
            ),
        )


main(run)
