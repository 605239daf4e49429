"""Clients, federates and sinks for Tagwarden. docs/python.md is the manual."""

from ._core import version as __version__
from .client import Client, ClockCheck, StopResult
from .errors import (ClientError, DeclarationError, DecodeError, Error, MessageRefused, PoolFull,
                     ReactionError, ReplayIncomplete, Unavailable)
from .federate import Federate, Saved, Tardy
from .ports import Action, Input, Output, ReplyInput, Timer, WideInput, WideOutput, WideReplyInput
from .presence import Presence, Sign
from .publisher import Port, Publisher
from .reactions import after_replies, on, on_any, on_tardy
from .roamer import Roamer, RoamingPort
from .seat import Seat
from .gap import Gap
from .sink import Delivery, Sink
from .spool import Spool
from .subscription import Message, Subscription
from .time import Tag, forever, ms, never, second, us
from .values import AnyJson, Duration, Length, f32, f64, i8, i16, i32, i64, u8, u16, u32, u64
from .watchdog import Device, Watchdog

__all__ = [
    "__version__",
    "Client", "ClockCheck", "StopResult", "Port", "Publisher", "Message", "Subscription",
    "Device", "Watchdog", "Presence", "Sign", "Seat", "PoolFull", "Spool", "Roamer", "RoamingPort",
    "ClientError", "DeclarationError", "DecodeError", "Error", "MessageRefused", "ReactionError",
    "ReplayIncomplete", "Unavailable",
    "Federate", "Saved", "Tardy", "Sink", "Delivery", "Gap", "after_replies", "on", "on_any", "on_tardy",
    "Action", "Input", "Output", "ReplyInput", "Timer", "WideInput", "WideOutput", "WideReplyInput",
    "Tag", "forever", "ms", "never", "second", "us",
    "AnyJson", "Duration", "Length", "f32", "f64", "i8", "i16", "i32", "i64", "u8", "u16", "u32", "u64",
]
