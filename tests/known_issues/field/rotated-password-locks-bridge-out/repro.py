import time

from rig import BROKER_ENV, LEDGER, Rig, last, main, must, put, until


def run(control):
    with Rig(LEDGER) as r:
        r.boot()

        def set_password(word):
            must("mosquitto_passwd", "-b", "-c", "logins", "quay", word, env=BROKER_ENV)
            put("password", word + "\n")

        set_password("first")
        settings = f"password_file logins\npersistence true\npersistence_location {r.dir}/\n"
        broker = r.broker(settings)
        r.client("tail", "--durable", "books", out="books")
        bridge = r.bridge(
            'username = "quay"\npassword_file = "password"\n[[in]]\ntopic = "in"\nport ='
            ' "gate"\nat_least_once = true\n'
        )
        word = "first" if control else "second"
        set_password(word)
        time.sleep(2)
        broker.terminate()
        broker.wait()
        r.broker(settings)
        r.send("in", '{"n": 1}', "-u", "quay", "-P", word)
        got = until(lambda: r.lines("books"), 6)
        return (
            not got,
            (
                f"the bridge {'runs' if bridge.poll() is None else f'ended with {bridge.poll()}'},"
                f" {len(r.lines('books'))} of 1 is booked: {last('bridge.err')}"
            ),
        )


main(run)
