#ifndef TAGWARDEN_C_H
#define TAGWARDEN_C_H

/* The client, for C99 and for any language that can call it. Link with -ltagwarden-c.

   A call that can fail returns a tw_status, and then changes none of its results. Times are nanoseconds, and
   instants count from the federation's origin. A list of strings ends with NULL.

   Options start with their own size, so that later releases can add to them. Any other field that is zero has
   its default, and the call copies what it needs:

     tw_client_options options = {.size = sizeof options, .addresses = addresses};

   `tagwarden types --c` writes the struct of a port's messages, and the `type` that describes it. A message
   is passed with its `size`, which must be that struct's. */

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef enum tw_status {
  TW_OK = 0,
  TW_NOTHING = 1,      /* No message has come yet, or the window has no room just now. */
  TW_ENDED = 2,        /* A subscription with `until_stop` has given its last message. */
  TW_UNAVAILABLE = 3,  /* The federation did not answer in time. The call may be made again. */
  TW_REFUSED = 4,      /* A message was refused for good, and is not saved. See tw_refused_number. */
  TW_BAD_ARGUMENT = 5, /* The call did nothing. */
  TW_FAILED = 6        /* Trying again will not help: a name is unknown, or a type does not match. */
} tw_status;

/* Why this thread's latest call gave TW_UNAVAILABLE or worse. It lasts until the next such call. */
const char* tw_error(void);
/* The number of the message for which this thread last got TW_REFUSED. */
uint64_t tw_refused_number(void);

#define TW_MS INT64_C(1000000)
#define TW_FOREVER INT64_MAX

typedef struct tw_tag {
  int64_t time;
  uint32_t microstep;
} tw_tag;

/* A string in a message. One that the library gives is also followed by a zero byte. */
typedef struct tw_text {
  const char* data;
  size_t size;
} tw_text;

/* The reasons for a sign-off. */
#define TW_LEFT 1
#define TW_PARKED 2

/* Callbacks must return, and must not call the library unless they are said to. */
typedef void (*tw_on_trouble)(void* context, const char* text);

/* A client. Any thread may call it, and what was opened with it may outlive it. */

typedef struct tw_client tw_client;

typedef struct tw_client_options {
  size_t size;
  const char* const* addresses; /* "host:port" of any of the nodes. */
  const char* identity;         /* The file from `tagwarden certify`, beside which lies trusted.pem. */
  int64_t timeout;              /* How long a call waits for progress; 30 s. */
  void* context;                /* For the callbacks, which run on the client's thread. */
  tw_on_trouble on_trouble;     /* Hears why the client is kept waiting, and that its clock is wrong. */
  /* A bad radio to rehearse. `cut_until` is given CLOCK_BOOTTIME, and returns when the link works again. */
  int64_t delay;
  int64_t jitter;
  double loss;
  int64_t (*cut_until)(void* context, int64_t now);
} tw_client_options;

/* Waits until a node tells the federation's time. */
tw_status tw_connect(const tw_client_options* options, tw_client** client);
/* Gives the client's thread a real-time priority, if the system permits that. */
tw_status tw_make_realtime(tw_client* client);
/* The time, for a tag. */
tw_status tw_now(tw_client* client, int64_t* now);
/* Each `close` also takes NULL. No other call may be using what it closes. */
void tw_client_close(tw_client* client);

/* A publisher numbers its messages from 1, and sends each until it is saved, once. Any thread may call it. */

typedef struct tw_publisher tw_publisher;
typedef struct tw_port tw_port;

typedef struct tw_publisher_options {
  size_t size;
  const char* session; /* The name under which the federation remembers what is saved. */
  size_t window_bytes; /* The most that waits to be saved, for each shard; 4 MiB. */
} tw_publisher_options;

tw_status tw_publisher_open(tw_client* client, const tw_publisher_options* options, tw_publisher** publisher);
/* One ingress port, such as "gate" or "lidar[7]". It lasts as long as its publisher. */
tw_status tw_port_open(tw_publisher* publisher, const char* name, const char* type, tw_port** port);
/* Waits only while the window is full. `tag` is NULL where the node stamps, and `number` may be. */
tw_status tw_publish(tw_port* port, const void* message, size_t size, const tw_tag* tag, uint64_t* number);
/* The same, but a full window gives TW_NOTHING. */
tw_status tw_try_publish(tw_port* port, const void* message, size_t size, const tw_tag* tag,
                         uint64_t* number);
/* Promises that the port has nothing more before `tag`. */
tw_status tw_advance(tw_port* port, tw_tag tag);
/* Promises silence until the next sign-on. `why` is TW_LEFT or TW_PARKED. */
tw_status tw_sign_off(tw_port* port, int why);
/* Waits until that is saved, and gives the first tag that the port takes. */
tw_status tw_sign_on(tw_port* port, tw_tag* first);
/* How many messages earlier publishers of this session saved on the port. A restart goes on from there. */
tw_status tw_saved_earlier(tw_port* port, uint64_t* count);
/* Every number up to this one is saved, or was dropped as older than its port's `stale_after`. */
tw_status tw_saved(tw_publisher* publisher, uint64_t* number);
/* Waits until all that was sent is saved. */
tw_status tw_publisher_flush(tw_publisher* publisher);
/* Drops what is not yet saved. */
void tw_publisher_close(tw_publisher* publisher);

/* A subscription reads committed messages, each once and each port's in tag order. One call at a time. */

typedef struct tw_subscription tw_subscription;

typedef struct tw_subscription_options {
  size_t size;
  const char* const* ports; /* Patterns such as "guard[0..99].brake". Give these or `durable`. */
  const char* durable;      /* A subscriber of the federation file. It starts after what it acknowledged. */
  const char* type;
  const char* cursor; /* Start here. */
  bool from_start;    /* Start with the oldest message that is kept. */
  bool until_stop;    /* End when the federation is stopped. */
} tw_subscription_options;

typedef struct tw_received {
  const char* source; /* Such as "guard[7].brake". It lasts as long as the subscription. */
  tw_tag tag;
} tw_received;

typedef struct tw_gap {
  uint64_t messages;
  tw_tag first;
  tw_tag last;
} tw_gap;

tw_status tw_subscribe(tw_client* client, const tw_subscription_options* options,
                       tw_subscription** subscription);
/* The message's strings and lists last until the next tw_next. `received` may be NULL. */
tw_status tw_next(tw_subscription* subscription, int64_t wait, void* message, size_t size,
                  tw_received* received);
/* The place just after the last message. The text lasts until the next tw_cursor. */
tw_status tw_cursor(tw_subscription* subscription, const char** cursor);
/* For a durable subscriber: all that tw_next has given is dealt with. It does not wait. */
tw_status tw_acknowledge(tw_subscription* subscription);
/* With `when_full = "gap"`: what was dropped before its place, since the last call. */
tw_status tw_take_gap(tw_subscription* subscription, tw_gap* gap);
/* Waits until the last acknowledgement is saved. */
tw_status tw_subscription_flush(tw_subscription* subscription);
void tw_subscription_close(tw_subscription* subscription);

/* A roamer holds a seat in each pool that it is told to, and has the vehicle obey the strictest of their
   commands. The program's own loop drives it, one call at a time, and no call waits for the federation. */

typedef struct tw_roamer tw_roamer;

typedef struct tw_roamer_options {
  size_t size;
  const char* holder;
  const char* commands; /* An output of the seats, such as "guard.brake". */
  const char* command_type;
  size_t command_size;
  int64_t period; /* Each seat that counts owes a command this often, and within `deadline` of its tag. */
  int64_t deadline;
  void* context;
  /* These three run in tw_roamer_poll. A command lasts until they return. */
  bool (*is_stricter)(void* context, const void* command, const void* than);
  void (*obey)(void* context, const void* command);
  tw_on_trouble on_trouble;
  /* Runs on the client's thread when there is something to poll. It must not block. */
  void (*on_arrival)(void* context);
  /* Stops the vehicle. It runs on a watchdog's threads, and two calls may overlap. */
  void (*fail_safe)(void* context);
  /* A program that is killed runs no code, so the vehicle also needs one of these three: bytes to write to a
     non-blocking descriptor, a program with its arguments, or a watchdog of its own. */
  tw_text stop_bytes;
  int stop_file;
  const char* const* stop_command;
  bool has_own_watchdog;
} tw_roamer_options;

typedef struct tw_reading {
  size_t port;         /* From tw_roamer_port. */
  const void* message; /* NULL makes only the promise. */
  size_t size;
  tw_tag tag;
  tw_tag next; /* The port has nothing more before this. */
} tw_reading;

tw_status tw_roamer_open(tw_client* client, const tw_roamer_options* options, tw_roamer** roamer);
/* Name each bank of the seats' ports before the first tw_roamer_stay_in. */
tw_status tw_roamer_port(tw_roamer* roamer, const char* bank, const char* type, size_t* port);
/* Takes a seat in each of up to four pools, and signs off from any other as TW_LEFT or TW_PARKED. */
tw_status tw_roamer_stay_in(tw_roamer* roamer, const char* const* pools, int why);
/* Sends a period's readings to every seat, in as few packets as may be. If one is bad, none is sent. */
tw_status tw_roamer_publish(tw_roamer* roamer, const tw_reading* readings, size_t count);
/* Handles what has come. Call it about every millisecond, or once a period and after each `on_arrival`. */
tw_status tw_roamer_poll(tw_roamer* roamer);
/* Whether the pool commands the vehicle, which may then enter its zone. */
tw_status tw_roamer_counts(tw_roamer* roamer, const char* pool, bool* counts);
/* After tw_roamer_stay_in with no pool: it has no seat, and its last sign-off is saved. */
tw_status tw_roamer_is_signed_off(tw_roamer* roamer, bool* is_signed_off);
/* Readings that had no room, that went stale, or whose seat was lost just then. */
tw_status tw_roamer_dropped(tw_roamer* roamer, uint64_t* count);
/* Stops the vehicle for good, and returns whether that is done within `patience`. Any thread or a signal
   handler may call it, also during another call. */
bool tw_roamer_stop(tw_roamer* roamer, int64_t patience);
/* Fires the fail-safe, and does not sign off. */
void tw_roamer_close(tw_roamer* roamer);

/* A spool is a file through which messages reach one port exactly once. Any thread may call it. */

typedef struct tw_spool tw_spool;

typedef struct tw_spool_options {
  size_t size;
  const char* file;
  const char* port; /* An ingress port, or with a pool a bank of its seats. */
  const char* type;
  const char* pool;
  const char* holder;
  int64_t keep;           /* How long a message stays after it is saved; 7 days. */
  int64_t progress_every; /* How often the port's readers hear that nothing more has come; 250 ms. */
  void* context;
  tw_on_trouble on_trouble; /* Hears on the spool's thread why messages are not being saved. */
} tw_spool_options;

/* It needs no connection, and makes its own with `connect` whenever it can. */
tw_status tw_spool_open(const tw_client_options* connect, const tw_spool_options* options, tw_spool** spool);
/* Syncs `count` messages of `size` bytes each to the file, or takes none. `last_number` may be NULL. */
tw_status tw_spool_publish(tw_spool* spool, const void* messages, size_t size, size_t count,
                           uint64_t* last_number);
tw_status tw_spool_sign_on(tw_spool* spool);
tw_status tw_spool_sign_off(tw_spool* spool, int why);
/* Waits until all is saved, or gives up after `timeout` without progress. */
tw_status tw_spool_flush(tw_spool* spool, int64_t timeout);
/* Drops a message for which a flush gave TW_REFUSED. */
tw_status tw_spool_discard(tw_spool* spool, uint64_t number);
/* How many messages the file has ever taken, and how many of those are yet to be saved. */
tw_status tw_spool_taken(tw_spool* spool, uint64_t* count);
tw_status tw_spool_unsaved(tw_spool* spool, uint64_t* count);
/* Loses nothing, and does not sign off. */
void tw_spool_close(tw_spool* spool);

#ifdef __cplusplus
}
#endif

#endif
