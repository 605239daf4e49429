#pragma once

#include <dlfcn.h>
#include <pthread.h>

#include <bit>
#include <csignal>
#include <ctime>

namespace tw::containment {

/// The functions that the program's own of the same names stand in front of.
struct CLibrary {
  template <class Function>
  static Function* find(const char* name) {
    return std::bit_cast<Function*>(::dlsym(RTLD_NEXT, name));
  }

  using Create = int(pthread_t*, const pthread_attr_t*, void* (*)(void*), void*);
  using ChangeMask = int(int, const sigset_t*, sigset_t*);
  using SetAction = int(int, const struct sigaction*, struct sigaction*);
  using SetHandler = sighandler_t(int, sighandler_t);
  using CreateTimer = int(clockid_t, sigevent*, timer_t*);
  using Kill = int(pid_t, int);
  using Raise = int(int);

  Create* pthread_create = find<Create>("pthread_create");
  ChangeMask* pthread_sigmask = find<ChangeMask>("pthread_sigmask");
  ChangeMask* sigprocmask = find<ChangeMask>("sigprocmask");
  SetAction* set_action = find<SetAction>("sigaction");
  SetHandler* set_handler = find<SetHandler>("signal");
  SetHandler* set_handler_once = find<SetHandler>("sysv_signal");
  SetHandler* sigset = find<SetHandler>("sigset");
  CreateTimer* timer_create = find<CreateTimer>("timer_create");
  Kill* kill = find<Kill>("kill");
  Raise* raise = find<Raise>("raise");
};

/// The first call finds them all, so that no later one takes the loader's lock.
inline const CLibrary& c_library() {
  static const CLibrary functions;
  return functions;
}

}  // namespace tw::containment
