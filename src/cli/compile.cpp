// tarn c++

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "base/os/process.hpp"
#include "cli/commands.hpp"
#include "cli/compiler_arguments.hpp"
#include "cli/inlining_watch.hpp"
#include "cli/precompiled_header.hpp"

namespace tarn::cli {
namespace compiler {
namespace {

constexpr const char* kUsage = R"(Compile and link a program
Usage: tarn c++ FILE... -o PROGRAM [FLAGS]

Runs the compiler ($TARN_CXX, or else g++) with Tarn's options, and then with yours.
With -c it only compiles. With --show it prints the command instead of running it.
)";

// Flags are globs.
struct Unsafe {
  const char* flags;
  const char* why;
};
constexpr std::array<Unsafe, 5> kUnsafe{{
    {"-ffast-math -Ofast -ffp-contract=fast* -ffp-contract=on -funsafe-math-optimizations "
     "-fassociative-math -freciprocal-math -ffinite-math-only -fno-signed-zeros -ffp-model=fast "
     "-ffp-model=precise -ffp-model=aggressive -fapprox-func -fno-honor-* -mveclibabi=* "
     "-fveclib=[!n]* -mfpmath=*387* -mfpmath=both",
     "lets the compiler change floating-point results, so a loop could give other bits on another "
     "machine or layout"},
    {"-fno-stack-clash-protection -fsplit-stack",
     "lets a large local array pass the end of a body's stack unnoticed"},
    {"-fno-threadsafe-statics -fallow-store-data-races -fno-automatic -fno-recursive "
     "-fmax-stack-var-size=*",
     "makes code that is wrong in several threads at once, which is how bodies run"},
    {"-fshort-enums -fpack-struct*", "lays out types otherwise than libtarn.so does"},
    {"-static -static-pie",
     "links the program statically, but its workers must load each node's own libtarn.so"},
}};
constexpr std::array kCompileOnlyFlags = {"-c", "-S", "-E", "-M", "-MM", "-fsyntax-only"};
// With these, g++'s linker would inline Fortran into bodies, where it rounds otherwise. -fno-lto
// would also keep it from linking objects that were made with them. clang can't inline gfortran's
// code.
constexpr const char* kLinkTimeFlags = "-flto -flto=* -fwhole-program";
constexpr const char* kFortranFiles = "[!-]*.[fF] [!-]*.[fF][09][0-9] [!-]*.for [!-]*.FOR";
constexpr const char* kCxxFiles = "*.cpp *.cc *.cxx *.c++ *.C *.c";

// What only the compiler itself can tell is checked in tarn/detail/compiler.hpp.
Status check(const Arguments& command) {
  for (const auto& [flags, why] : kUnsafe) {
    if (const std::string* flag = find(command, flags))
      return fault(Code::kInvalid, "{} {}. Nothing was built; leave it out", *flag, why);
  }
  return {};
}

struct Compiler {
  Arguments command;
  bool is_gnu = false;
  Arguments plugin_options;
};

// A plugin fits only the version of the compiler that it was built for.
Arguments plugin_options_for(const std::string& version) {
  const Arguments said = words(version.substr(0, version.find('\n')));
  const std::string libraries = os::install_prefix() / "lib";
  if (!absl::StrContains(version, "clang") && has(said, TARN_GCC_VERSION))
    return {"-fplugin=" + libraries + "/libtarn_gcc_plugin.so", TARN_GCC_PLUGIN_OPTION,
            "-DTARN_HAS_PLUGIN"};
  const std::string for_clang = libraries + "/libtarn_clang_plugin.so";
  if (absl::StrContains(version, "clang version " TARN_CLANG_VERSION ".") &&
      access(for_clang.c_str(), F_OK) == 0)
    return {"-fplugin=" + for_clang, "-fpass-plugin=" + for_clang, "-DTARN_HAS_PLUGIN"};
  return {};
}

Compiler chosen_compiler() {
  const char* named = std::getenv("TARN_CXX");
  Arguments command = words(named != nullptr ? named : "");
  if (command.empty()) command = {"g++"};
  const auto version = os::run(with(command, {"--version"}), STDOUT_FILENO, {.is_quiet = true});
  if (!version.ok()) return {command};
  return {command, !absl::StrContains(version->output, "clang"),
          plugin_options_for(version->output)};
}

Arguments arguments_for(const Compiler& compiler, const Arguments& given) {
  const os::Path prefix = os::install_prefix();
  const os::Path libraries = prefix / "lib";
  Arguments command;
  const bool has_fortran = find(given, kFortranFiles) != nullptr;
  append(command, {"-O3", "-I", prefix / "include", "-I", prefix / "include/tarn/detail/system"});
  append(command, words(TARN_COMPILE_OPTIONS));
  append(command, compiler.plugin_options);
  if (!has_fortran || find(given, kCxxFiles) != nullptr) {
    command.emplace_back("-std=c++20");
  } else {
    std::erase_if(command, [](const std::string& flag) { return flag.starts_with("-W"); });
  }
  // Otherwise a large local array is static, and so is shared by a worker's threads.
  if (has_fortran) command.emplace_back("-frecursive");
  append(command, given);
  if (compiler.is_gnu)
    std::erase_if(command, [](const std::string& flag) { return fits(flag, kLinkTimeFlags); });
  if (std::ranges::none_of(kCompileOnlyFlags, [&](const char* flag) { return has(given, flag); })) {
    if (has_fortran) command.emplace_back("-lgfortran");
    append(command, words(absl::StrReplaceAll(TARN_LINK_OPTIONS, {{"LINKER:", "-Wl,"}})));
    // Only a program that uses files loads their libraries.
    append(command,
           {"-Wl,--push-state,--as-needed", "-ltarn_files", "-ltarn_dynamic", "-Wl,--pop-state"});
    append(command, {"-L", libraries, "-ltarn_main", "-ltarn", "-pthread", "-Xlinker", "-rpath",
                     "-Xlinker", libraries});
    // This leaves nothing for -static-libstdc++ to copy: see library::check_linking.
    command.emplace_back("-l:libstdc++.so");
  }
  return command;
}

Result<os::Finished> run(Arguments command, const os::Listening& listening = {}) {
  if (isatty(STDERR_FILENO) != 0 && find(command, "-f*diagnostics-color*") == nullptr)
    command.emplace_back("-fdiagnostics-color=always");
  return os::run(std::move(command), STDERR_FILENO, listening);
}

Result<os::Finished> run_gnu(const Arguments& command, const Arguments& arguments) {
  InliningWatch watch;
  Result<os::Finished> compiled =
      run(with(with(command, {InliningWatch::kReportingOption}), arguments),
          {.goes_on = [&](std::string& messages) { return watch.take(messages); }});
  if (!watch.is_too_deep()) return compiled;
  return run(with(with(command, words(InliningWatch::kBoundingOptions)), arguments));
}

// With files of both languages, each compiler remarks on the other's options.
void print_messages(const std::string& messages) {
  const auto is_about_option = [](std::string_view line, std::string_view option) {
    return line.find(option) != std::string_view::npos &&
           (line.ends_with(" for Fortran") || line.ends_with(" for Fortran but not for C++"));
  };
  const Arguments own = words(TARN_COMPILE_OPTIONS " -std=c++20 -frecursive");
  for (std::string_view rest = messages; !rest.empty();) {
    const std::string_view line = rest.substr(0, rest.find('\n'));
    rest.remove_prefix(std::min(rest.size(), line.size() + 1));
    if (std::ranges::none_of(own,
                             [&](const auto& option) { return is_about_option(line, option); }))
      fmt::print(stderr, "{}\n", line);
  }
}

// g++ has one warning both for an element that is passed through `...`, where it arrives as an
// address, and for harmless things such as the cast that dlsym() needs.
Status build(const Compiler& compiler, const Arguments& arguments) {
  std::optional<PrecompiledHeader> header;
  Arguments command = compiler.command;
  if (compiler.is_gnu) append(command, header.emplace(compiler.command, arguments).options());
  const bool can_repeat = find(arguments, "- /dev/stdin /dev/fd/*") == nullptr;
  const bool can_watch = compiler.is_gnu && can_repeat && find(arguments, "-fopt-info*") == nullptr;
  const Result<os::Finished> compiled =
      can_watch ? run_gnu(command, arguments) : run(with(command, arguments));
  if (!compiled.ok()) return compiled.status();
  if (!compiled->succeeded && header && header->discard_if_blamed(compiled->output))
    return build(compiler, arguments);
  bool warned = false;
  bool of_element = false;
  for (const auto line : absl::StrSplit(compiled->output, '\n')) {
    if (!absl::StrContains(line, "-Werror=conditionally-supported") ||
        absl::StrContains(line, "-Wunknown-warning-option"))
      continue;
    warned = true;
    of_element |= absl::StrContains(line, "tarn::Element<");
  }
  const std::string lenient = "-Wno-conditionally-supported";
  if (!compiled->succeeded && warned && !of_element && can_repeat && arguments.back() != lenient) {
    return build(compiler, with(arguments, {lenient}));
  }
  print_messages(compiled->output);
  if (of_element)
    return fault(Code::kInvalid,
                 "a variadic function would get an element's address, not its value. Nothing was "
                 "built; write +a(i) for a(i)");
  if (!compiled->succeeded) return fault(Code::kInvalid, "the compiler failed");
  return {};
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
  if (given.empty()) return fault(Code::kInvalid, "name a file: tarn c++ FILE... -o PROGRAM");
  const bool only_show = std::erase(given, "--show") > 0;
  const Compiler compiler = chosen_compiler();
  const Arguments arguments = arguments_for(compiler, given);
  const Arguments command = with(compiler.command, arguments);
  if (Status checked = check(command); !checked.ok()) return checked;
  if (!only_show) return build(compiler, arguments);
  fmt::print("{}\n", fmt::join(command, " "));
  return {};
}

}  // namespace
}  // namespace compiler

Action define_compile(CLI::App& command) {
  pass_arguments_through(command);
  return [&command] { return compiler::compile(command.remaining()); };
}

}  // namespace tarn::cli
