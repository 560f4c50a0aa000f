// tarn c++

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "base/os/process.hpp"
#include "cli/commands.hpp"

namespace tarn::cli {
namespace {

using Arguments = std::vector<std::string>;

constexpr const char* kUsage = R"(Compile and link a program
Usage: tarn c++ FILE... -o PROGRAM [FLAGS]

Runs the compiler ($TARN_CXX, or else g++) with Tarn's options, and then with yours.
With -c it only compiles. With --show it prints the command instead of running it.
)";

constexpr std::array kInexactFlags = {"-ffast-math",        "-Ofast",
                                      "-ffp-contract=fast", "-funsafe-math-optimizations",
                                      "-ffp-contract=on",   "-fassociative-math",
                                      "-freciprocal-math",  "-ffinite-math-only",
                                      "-fno-signed-zeros",  "-ffp-model=fast"};
constexpr std::array kCompileOnlyFlags = {"-c", "-S", "-E", "-M", "-MM", "-fsyntax-only"};

bool has(const Arguments& arguments, std::string_view flag) {
  return std::ranges::find(arguments, flag) != arguments.end();
}

Status check(const Arguments& given) {
  if (given.empty()) return fault(Code::kInvalid, "name a file: tarn c++ FILE... -o PROGRAM");
  for (const char* flag : kInexactFlags) {
    if (!has(given, flag)) continue;
    return fault(Code::kInvalid,
                 "{} lets the compiler change floating-point results, so a loop could give other "
                 "bits on another machine or layout. Nothing was built; leave it out",
                 flag);
  }
  if (has(given, "-static") || has(given, "-static-pie")) {
    return fault(Code::kInvalid,
                 "a program can't be linked statically, as its workers load each node's own "
                 "libtarn.so. Nothing was built; leave -static out");
  }
  return {};
}

void append(Arguments& command, const Arguments& more) {
  command.insert(command.end(), more.begin(), more.end());
}

Arguments words(const std::string& text) { return absl::StrSplit(text, ' ', absl::SkipEmpty()); }

Arguments command_for(const Arguments& given) {
  const os::Path prefix = os::install_prefix();
  const os::Path libraries = prefix / "lib";
  const char* compiler = std::getenv("TARN_CXX");
  Arguments command = words(compiler != nullptr ? compiler : "");
  if (command.empty()) command = {"g++"};
  append(command, {"-std=c++20", "-O3", "-I", prefix / "include"});
  append(command, words(TARN_COMPILE_OPTIONS));
  append(command, given);
  if (std::ranges::none_of(kCompileOnlyFlags, [&](const char* flag) { return has(given, flag); })) {
    append(command, words(absl::StrReplaceAll(TARN_LINK_OPTIONS, {{"LINKER:", "-Wl,"}})));
    // Only a program that uses files loads their libraries.
    append(command,
           {"-Wl,--push-state,--as-needed", "-ltarn_files", "-ltarn_dynamic", "-Wl,--pop-state"});
    append(command, {"-L", libraries, "-ltarn_main", "-ltarn", "-pthread", "-Xlinker", "-rpath",
                     "-Xlinker", libraries});
  }
  return command;
}

Status compile(Arguments given) {
  if (given == Arguments{"--version"}) {
    fmt::print("{}\n", kVersion);
    return {};
  }
  if (has(given, "--help") || has(given, "-h")) {
    fmt::print("{}", kUsage);
    return {};
  }
  if (Status checked = check(given); !checked.ok()) return checked;
  const bool only_show = std::erase(given, "--show") > 0;
  const Arguments command = command_for(given);
  if (!only_show) return os::become(command);
  fmt::print("{}\n", fmt::join(command, " "));
  return {};
}

}  // namespace

Action define_compile(CLI::App& command) {
  pass_arguments_through(command);
  return [&command] { return compile(command.remaining()); };
}

}  // namespace tarn::cli
