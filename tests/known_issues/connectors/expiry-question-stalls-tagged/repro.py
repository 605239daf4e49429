"""A node dies. A stamped message with an MQTT expiry comes for it, and then tagged ones for a sound node.

With --control the stamped message has no expiry.
"""
import json
import signal
import time

import paho.mqtt.client as mqtt
import tagwarden as tw
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties
from rig import CONTROL, confirmed, main, until

MODULE = """
import tagwarden as tw

class Ledger(tw.Federate):
    reading = tw.Input(int)
    booked = tw.Output(int)

    @tw.on(reading, writes=[booked])
    def read(self, reading: int) -> None:
        self.booked.set(reading)
"""
FILE = """
module = "ledger.py"
ingress.meter = { tags = "client", count = 2, pin = { cycle = [0, 2] } }
ingress.gate = { pin = 2 }
federate.gate_ledger = { type = "Ledger", pin = 2 }
federate.ledger = { type = "Ledger", count = 2, pin = { cycle = [0, 2] } }
connect = [{ from = "meter", to = "ledger" }, { from = "gate", to = "gate_ledger" }]
"""


def scenario(rig):
    rig.write("ledger.py", MODULE)
    rig.write("fed.toml", FILE)
    rig.create(3)
    rig.broker()
    rig.bridge('[[in]]\ntopic = "gate"\nport = "gate"\n'
               '[[in]]\ntopic = "meter/{}"\nport = "meter"\nformat = "envelope"\n')
    device, booked = rig.device(), rig.tail("ledger[0].booked")
    client = tw.Client(cluster="cluster.toml")

    def report(index, tag):
        confirmed(device, f"meter/{index}", [json.dumps({"tag": f"{tag}ns", "value": 1})])

    time.sleep(2)
    report(0, client.now())
    until(booked, 20, "the first reading")
    rig.end(rig.nodes[2], signal.SIGKILL)
    time.sleep(1)
    gate, properties = mqtt.Client(protocol=mqtt.MQTTv5), Properties(PacketTypes.PUBLISH)
    if not CONTROL:
        properties.MessageExpiryInterval = 600
    gate.connect("127.0.0.1", rig.port)
    gate.loop_start()
    gate.publish("gate", "1", qos=1, properties=properties).wait_for_publish()
    for _ in range(10):
        time.sleep(0.2)
        report(0, client.now())
    until(lambda: len(booked()) == 11, 15)
    count = len(booked()) - 1
    return count < 10, f"{count} of the sound node's 10 tagged readings were booked within 15 s"


main(scenario, in_memory=True)
