// Lets a body that runs in the program crash or exit, and fail only its loop.
#pragma once

#include <absl/functional/function_ref.h>

#include <csignal>
#include <optional>
#include <string>

namespace tarn::library {

class CrashGuard {
  struct Landing;

 public:
  // Gives the cause if `body` has crashed, in which case none of its destructors has run. It leaves
  // alone the signals that the program handles, other threads, and OpenMP regions within `body`.
  static std::optional<std::string> run(absl::FunctionRef<void()> body);
  // For a library that may have damaged the heap by the time it crashes. The program then prints
  // `message`, and exits with a failure.
  static void run_or_exit(absl::FunctionRef<void()> work, std::string_view message);
  // Returns only if the calling thread is in no such body.
  static void note_exit(int code);

  // It lives while a body is in the runtime, which can't be left half way.
  class Off {
   public:
    Off() { landing = nullptr; }
    Off(const Off&) = delete;
    ~Off() { landing = earlier_; }

   private:
    Landing* const earlier_ = landing;
  };

  // They are installed while any lives, for the signals that the program leaves alone.
  class Handlers {
   public:
    Handlers();
    Handlers(const Handlers&) = delete;
    ~Handlers();

    static bool has(int signal);
  };

 private:
  static void on_signal(int signal, siginfo_t* info, void* context);

  [[gnu::tls_model(
      "initial-exec")]] static constinit inline thread_local Landing* volatile landing = nullptr;
};

}  // namespace tarn::library
