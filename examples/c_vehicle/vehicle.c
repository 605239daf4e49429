/* A whole vehicle. It drives down the lane as the guards permit, through a dead spot, and spools its moves.

     c_vehicle NAME IDENTITY ADDRESS SPOOL [BUS]

   The file BUS stands for the link to its drive. Without one, the drive has a watchdog of its own. */

#define _POSIX_C_SOURCE 200809L

#include <fcntl.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

#include "messages.h"

#define PERIOD (20 * TW_MS)
#define DEADLINE (200 * TW_MS)

/* Along the lane, in metres. */
enum { dead_spot = 100, border = 300, end = 600, reach = 30, between_moves = 50 };

typedef struct Vehicle {
  atomic_int speed; /* In metres a period. The fail-safe sets it from another thread. */
  atomic_bool is_cut_off;
  int metres;
  int periods_stood; /* In the dead spot. */
  bool has_met_dead_spot;
} Vehicle;

static void check(tw_status status) {
  if (status == TW_OK) return;
  fprintf(stderr, "c_vehicle: %s\n", tw_error());
  exit(1);
}

static void tell(void* vehicle, const char* text) {
  (void)vehicle;
  fprintf(stderr, "%s\n", text);
}

static bool is_slower(void* vehicle, const void* command, const void* than) {
  (void)vehicle;
  return ((const Speed*)command)->limit < ((const Speed*)than)->limit;
}

static void obey(void* vehicle, const void* command) {
  const int limit = ((const Speed*)command)->limit;
  if (atomic_exchange(&((Vehicle*)vehicle)->speed, limit) != limit) printf("drives at %d\n", limit);
}

static void stand(void* vehicle) {
  if (atomic_exchange(&((Vehicle*)vehicle)->speed, 0) != 0) puts("stands");
}

static int64_t cut_until(void* vehicle, int64_t now) {
  return atomic_load(&((Vehicle*)vehicle)->is_cut_off) ? now + 2 * DEADLINE : 0;
}

/* The radio fails there, until the vehicle has stood for a while. */
static void rehearse_dead_spot(Vehicle* vehicle) {
  if (vehicle->metres >= dead_spot && !vehicle->has_met_dead_spot) {
    vehicle->has_met_dead_spot = true;
    puts("loses the radio");
    atomic_store(&vehicle->is_cut_off, true);
  }
  if (atomic_load(&vehicle->is_cut_off) && atomic_load(&vehicle->speed) == 0 &&
      ++vehicle->periods_stood == 25) {
    puts("has the radio");
    atomic_store(&vehicle->is_cut_off, false);
  }
}

/* It takes the next zone's seat before the border, and crosses only once that zone commands it. */
static void advance(Vehicle* vehicle, tw_roamer* roamer) {
  const char* pools[3] = {NULL};
  size_t count = 0;
  if (vehicle->metres < border + reach) pools[count++] = "near[0]";
  if (vehicle->metres > border - reach) pools[count++] = "near[1]";
  check(tw_roamer_stay_in(roamer, pools, TW_LEFT));
  bool may_cross = false;
  check(tw_roamer_counts(roamer, "near[1]", &may_cross));
  const int next = vehicle->metres + atomic_load(&vehicle->speed);
  if (next <= border || may_cross) vehicle->metres = next < end ? next : end;
}

/* The spool knows how many moves it has, so a restarted program makes none twice. */
static void report_moves(const Vehicle* vehicle, tw_spool* spool, const char* name) {
  uint64_t taken = 0;
  check(tw_spool_taken(spool, &taken));
  if (taken >= (uint64_t)(vehicle->metres / between_moves)) return;
  char container[64];
  const int size = snprintf(container, sizeof container, "%.32s-%d", name, (int)taken + 1);
  const Move move = {.container = {container, (size_t)size},
                     .job = taken % 2 == 0 ? Move_job_load : Move_job_unload};
  check(tw_spool_publish(spool, &move, sizeof move, 1, NULL));
  printf("moves %s\n", container);
}

static void poll_for_a_moment(tw_roamer* roamer) {
  nanosleep(&(struct timespec){.tv_nsec = TW_MS}, NULL);
  check(tw_roamer_poll(roamer));
}

static void drive(Vehicle* vehicle, tw_client* client, tw_roamer* roamer, tw_spool* spool, const char* name) {
  size_t pose_port = 0;
  check(tw_roamer_port(roamer, "pose", Pose_type, &pose_port));
  for (int64_t next = 0; vehicle->metres < end || atomic_load(&vehicle->is_cut_off);) {
    int64_t now = 0;
    check(tw_now(client, &now));
    if (now >= next) {
      const int64_t tick = now - now % PERIOD;
      next = tick + PERIOD;
      advance(vehicle, roamer);
      const Pose pose = {vehicle->metres};
      const tw_reading reading = {pose_port, &pose, sizeof pose, .tag = {tick}, .next = {next}};
      check(tw_roamer_publish(roamer, &reading, 1));
      rehearse_dead_spot(vehicle);
      report_moves(vehicle, spool, name);
    }
    poll_for_a_moment(roamer);
  }
}

static void park(tw_roamer* roamer, tw_spool* spool) {
  check(tw_roamer_stay_in(roamer, NULL, TW_PARKED));
  for (bool is_off = false; !is_off; check(tw_roamer_is_signed_off(roamer, &is_off)))
    poll_for_a_moment(roamer);
  check(tw_spool_sign_off(spool, TW_PARKED));
  check(tw_spool_flush(spool, TW_FOREVER));
}

int main(int count, char** arguments) {
  if (count != 5 && count != 6) {
    fputs("usage: c_vehicle NAME IDENTITY ADDRESS SPOOL [BUS]\n", stderr);
    return 1;
  }
  const char* name = arguments[1];
  const bool has_bus = count == 6;
  const int bus = has_bus ? open(arguments[5], O_WRONLY | O_CREAT | O_APPEND | O_NONBLOCK, 0666) : 0;
  if (bus < 0) {
    perror(arguments[5]);
    return 1;
  }
  setvbuf(stdout, NULL, _IOLBF, 0);
  static Vehicle vehicle;

  const tw_client_options radio = {.size = sizeof radio,
                                   .addresses = (const char*[]){arguments[3], NULL},
                                   .identity = arguments[2],
                                   .context = &vehicle,
                                   .cut_until = cut_until};
  const tw_spool_options moves = {.size = sizeof moves,
                                  .file = arguments[4],
                                  .port = "moves",
                                  .type = Move_type,
                                  .pool = "tally",
                                  .holder = name,
                                  .on_trouble = tell};
  const tw_roamer_options roaming = {.size = sizeof roaming,
                                     .holder = name,
                                     .commands = "guard.speed",
                                     .command_type = Speed_type,
                                     .command_size = sizeof(Speed),
                                     .period = PERIOD,
                                     .deadline = DEADLINE,
                                     .context = &vehicle,
                                     .is_stricter = is_slower,
                                     .obey = obey,
                                     .on_trouble = tell,
                                     .fail_safe = stand,
                                     .stop_bytes = {"STOP\n", has_bus ? 5 : 0},
                                     .stop_file = bus,
                                     .has_own_watchdog = !has_bus};
  tw_spool* spool = NULL;
  tw_client* client = NULL;
  tw_roamer* roamer = NULL;
  check(tw_spool_open(&radio, &moves, &spool));
  check(tw_connect(&radio, &client));
  check(tw_roamer_open(client, &roaming, &roamer));

  drive(&vehicle, client, roamer, spool, name);
  park(roamer, spool);
  tw_roamer_close(roamer);
  tw_spool_close(spool);
  tw_client_close(client);
  puts("is parked");
  return 0;
}
