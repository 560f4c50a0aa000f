#include "worker/diagnostics/stops.hpp"

#include <fmt/format.h>

#include <array>
#include <cstdarg>
#include <cstdlib>
#include <utility>

#include "process_state/globals/linking.hpp"

namespace tarn::diagnostics {
namespace {

[[gnu::tls_model("initial-exec")]] constinit thread_local const char* foretold = nullptr;

void assert_fail(const char* condition, const char* file, unsigned line, const char* /*function*/) {
  stop(fmt::format("assert({}) failed at {}:{}", condition, file, line));
}

template <bool kIsError>
void stop_with_text(const char* text, std::size_t length, bool /*quiet*/) {
  stop(fmt::format("the body reached {}STOP{}", kIsError ? "ERROR " : "",
                   text == nullptr ? "" : fmt::format(" '{}'", std::string_view(text, length))));
}

template <bool kIsError>
void stop_with_number(int number, bool /*quiet*/) {
  stop(fmt::format("the body reached {}STOP {}", kIsError ? "ERROR " : "", number));
}

// As -fcheck calls it.
// NOLINTNEXTLINE(cert-dcl50-cpp): gfortran chose its type.
void fortran_error_at(const char* where, const char* format, ...) {
  std::array<char, 512> text{};
  std::va_list arguments;
  va_start(arguments, format);
  std::vsnprintf(text.data(), text.size(), format, arguments);
  va_end(arguments);
  stop(fmt::format("Fortran found an error. {}: {}", where, text.data()));
}

}  // namespace

void redirect_stops() {
  globals::redirect("__assert_fail", assert_fail);
  globals::redirect("_gfortran_stop_string", stop_with_text<false>);
  globals::redirect("_gfortran_error_stop_string", stop_with_text<true>);
  globals::redirect("_gfortran_stop_numeric", stop_with_number<false>);
  globals::redirect("_gfortran_error_stop_numeric", stop_with_number<true>);
  globals::redirect("_gfortran_runtime_error_at", fortran_error_at);
  globals::redirect("_gfortran_os_error_at", fortran_error_at);
}

void foretell_crash(std::string cause) {
  thread_local std::string text;
  text = std::move(cause);
  foretold = text.c_str();
}

const char* take_foretold_cause() { return std::exchange(foretold, nullptr); }

void stop(std::string cause) {
  foretell_crash(std::move(cause));
  std::abort();
}

}  // namespace tarn::diagnostics
