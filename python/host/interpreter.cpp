#include "host/interpreter.hpp"

#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <thread>

// Leaving the interpreter by a jump needs its private parts, which change with each version.
static_assert(PY_MAJOR_VERSION == 3 && PY_MINOR_VERSION == 11);

// What the faulthandler module calls from its signal handlers.
extern "C" void _Py_DumpTraceback(int file, PyThreadState* thread);  // NOLINT
// The GIL is the only lock that lies within it. Its header is not C++.
extern "C" char _PyRuntime;  // NOLINT

namespace tw::python {

namespace py = pybind11;

namespace {

std::size_t size_of_symbol(const void* symbol) {
  Dl_info library{};
  void* entry = nullptr;
  if (::dladdr1(symbol, &library, &entry, RTLD_DL_SYMENT) == 0 || entry == nullptr)
    throw std::runtime_error("Python's library lacks a symbol");
  return static_cast<const ElfW(Sym)*>(entry)->st_size;
}

}  // namespace

Interpreter::Interpreter()
    : raise_in_(py::module_::import("tagwarden._core").attr("interrupt")),
      overdue_(py::module_::import("tagwarden._hosting").attr("Overdue")),
      runtime_bytes_(size_of_symbol(&_PyRuntime)),
      scratch_(::memfd_create("python-traceback", MFD_CLOEXEC)) {
  std::thread{[this] { serve_interruptions(); }}.detach();
}

void Interpreter::interrupt(pthread_t thread, const std::atomic<std::uint64_t>& current, std::uint64_t call) {
  thread_ = thread;
  current_ = &current;
  if (call_.exchange(call) == call) return;
  interrupts_ = true;
  requested_.post();
}

/// The node's watchdog has real-time priority, so it is this thread that waits for the GIL.
void Interpreter::serve_interruptions() {
  ::pthread_setname_np(::pthread_self(), "python limits");
  while (true) {
    requested_.wait();
    const PyGILState_STATE gil = PyGILState_Ensure();
    // No bytecode runs from here on, so the thread cannot get into another call meanwhile.
    probes_ = false;
    if (interrupts_.exchange(false) && *current_.load() == call_) raise_in_(thread_.load(), overdue_);
    PyGILState_Release(gil);
  }
}

const void* Interpreter::enrol() {
  PyGILState_Ensure();
  return PyEval_SaveThread();
}

bool Interpreter::is_kept_from(const void* thread) {
  constexpr std::chrono::milliseconds many_turns{25};  // Bytecode gives way after 5 ms.
  const auto now = std::chrono::steady_clock::now();
  if (!probes_.exchange(true)) {
    probed_at_ = now;
    requested_.post();
  }
  return now - probed_at_ > many_turns && _PyThreadState_UncheckedGet() != thread;
}

bool Interpreter::has_futex(std::uintptr_t address) const {
  return address - reinterpret_cast<std::uintptr_t>(&_PyRuntime) < runtime_bytes_;
}

const char* Interpreter::abandon(const char* why) {
  PyThreadState* const thread = PyGILState_GetThisThreadState();
  if (thread == nullptr) return why;
  const char* const reason = with_traceback(why, thread);

  // The shard's other federates run on until the node restarts. So the thread forgets the frames that the
  // jump will skip. They are never freed, since other objects may point into them.
  thread->cframe = &thread->root_cframe;
  thread->exc_info = &thread->exc_state;
  thread->recursion_remaining = thread->recursion_limit;
  thread->trash_delete_nesting = 0;
  thread->curexc_type = thread->curexc_value = thread->curexc_traceback = nullptr;
  if (PyGILState_Check() != 0) PyEval_SaveThread();
  return reason;
}

const char* Interpreter::with_traceback(const char* why, PyThreadState* thread) {
  if (used_reasons_ == reasons_.size()) return why;
  auto& reason = reasons_.at(used_reasons_++);
  const off_t start = ::lseek(scratch_, 0, SEEK_CUR);
  for (const std::string_view text : {why, "\n"}) std::ignore = ::write(scratch_, text.data(), text.size());
  _Py_DumpTraceback(scratch_, thread);
  const ssize_t size = ::pread(scratch_, reason.data(), reason.size(), start);
  if (size <= 0) return why;
  reason.at(size - 1) = '\0';
  return reason.data();
}

}  // namespace tw::python
