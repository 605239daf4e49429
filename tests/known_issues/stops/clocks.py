"""Gives each node a wall clock of its own, by a preloaded library. The machine's clock is left alone."""
import os
import struct

import rig

SOURCE = r"""
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static volatile long* ahead;
__attribute__((constructor)) static void begin() {
  const int file = open(getenv("CLOCK_FILE"), O_RDONLY);
  ahead = static_cast<long*>(mmap(nullptr, 8, PROT_READ, MAP_SHARED, file, 0));
  close(file);
}
extern "C" __attribute__((visibility("default"))) int clock_gettime(clockid_t clock, timespec* time) {
  static const auto real = reinterpret_cast<decltype(&clock_gettime)>(dlsym(RTLD_NEXT, "clock_gettime"));
  const int result = real(clock, time);
  if (clock != CLOCK_REALTIME || ahead == nullptr) return result;
  const long now = time->tv_sec * 1000000000 + time->tv_nsec + *ahead;
  *time = {now / 1000000000, now % 1000000000};
  return result;
}
extern "C" __attribute__((visibility("default"))) FILE* fopen64(const char* path, const char* mode) {
  static const auto real = reinterpret_cast<FILE* (*)(const char*, const char*)>(dlsym(RTLD_NEXT, "fopen64"));
  char fake[99];
  snprintf(fake, 99, "%s.boot", getenv("CLOCK_FILE"));
  return real(strstr(path, "boot_id") && access(fake, R_OK) == 0 ? fake : path, mode);
}
"""


class Cluster(rig.Cluster):
    def __init__(self, names="abc"):
        super().__init__(names)
        rig.build(SOURCE, "clock.so", "-O1")
        for name in names:
            rig.write(name + ".clock", "\0" * 8)

    def set_clock(self, names, seconds_ahead):
        for name in names:
            with open(name + ".clock", "r+b") as file:
                file.write(struct.pack("q", int(seconds_ahead * 1e9)))

    def start(self, names=None, *more, wait=True):
        for name in names or self.names:
            os.environ.update(LD_PRELOAD=os.path.abspath("clock.so"), CLOCK_FILE=name + ".clock")
            super().start(name, *more, wait=False)
            del os.environ["LD_PRELOAD"]
        if wait:
            rig.until("current copies", self.is_current)
