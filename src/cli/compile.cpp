// tarn c++

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fnmatch.h>
#include <unistd.h>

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

bool has(const Arguments& arguments, std::string_view flag) {
  return std::ranges::find(arguments, flag) != arguments.end();
}

void append(Arguments& command, const Arguments& more) {
  command.insert(command.end(), more.begin(), more.end());
}

Arguments words(const std::string& text) { return absl::StrSplit(text, ' ', absl::SkipEmpty()); }

// The first argument that fits one of the globs, or null.
const std::string* find(const Arguments& arguments, const std::string& globs) {
  for (const std::string& glob : words(globs)) {
    for (const std::string& argument : arguments)
      if (fnmatch(glob.c_str(), argument.c_str(), 0) == 0) return &argument;
  }
  return nullptr;
}

// What only the compiler itself can tell is checked in tarn/detail/compiler.hpp.
Status check(const Arguments& command) {
  for (const auto& [flags, why] : kUnsafe) {
    if (const std::string* flag = find(command, flags))
      return fault(Code::kInvalid, "{} {}. Nothing was built; leave it out", *flag, why);
  }
  return {};
}

Arguments command_for(const Arguments& given) {
  const os::Path prefix = os::install_prefix();
  const os::Path libraries = prefix / "lib";
  const char* compiler = std::getenv("TARN_CXX");
  Arguments command = words(compiler != nullptr ? compiler : "");
  if (command.empty()) command = {"g++"};
  const bool is_clang = find(command, "*clang++*") != nullptr;
  const bool has_fortran = find(given, kFortranFiles) != nullptr;
  append(command, {"-O3", "-I", prefix / "include", "-I", prefix / "include/tarn/detail/system"});
  append(command, words(TARN_COMPILE_OPTIONS));
  if (!has_fortran || find(given, kCxxFiles) != nullptr) {
    command.emplace_back("-std=c++20");
  } else {
    std::erase_if(command, [](const std::string& flag) { return flag.starts_with("-W"); });
  }
  // Otherwise a large local array is static, and so is shared by a worker's threads.
  if (has_fortran) command.emplace_back("-frecursive");
  append(command, given);
  if (!is_clang)
    std::erase_if(command,
                  [](const std::string& flag) { return find({flag}, kLinkTimeFlags) != nullptr; });
  if (std::ranges::none_of(kCompileOnlyFlags, [&](const char* flag) { return has(given, flag); })) {
    if (has_fortran) command.emplace_back("-lgfortran");
    append(command, words(absl::StrReplaceAll(TARN_LINK_OPTIONS, {{"LINKER:", "-Wl,"}})));
    // Only a program that uses files loads their libraries.
    append(command,
           {"-Wl,--push-state,--as-needed", "-ltarn_files", "-ltarn_dynamic", "-Wl,--pop-state"});
    append(command, {"-L", libraries, "-ltarn_main", "-ltarn", "-pthread", "-Xlinker", "-rpath",
                     "-Xlinker", libraries});
  }
  return command;
}

Result<os::Finished> run(Arguments command) {
  if (isatty(STDERR_FILENO) != 0 && find(command, "-f*diagnostics-color*") == nullptr)
    command.emplace_back("-fdiagnostics-color=always");
  return os::run(std::move(command), STDERR_FILENO);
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
Status build(Arguments command) {
  const Result<os::Finished> compiled = run(command);
  if (!compiled.ok()) return compiled.status();
  bool warned = false;
  bool of_element = false;
  for (const auto line : absl::StrSplit(compiled->output, '\n')) {
    if (!absl::StrContains(line, "-Werror=conditionally-supported") ||
        absl::StrContains(line, "-Wunknown-warning-option"))
      continue;
    warned = true;
    of_element |= absl::StrContains(line, "tarn::Element<");
  }
  // Standard input can't be read again.
  if (!compiled->succeeded && warned && !of_element && !has(command, "-")) {
    command.emplace_back("-Wno-conditionally-supported");
    return os::become(command);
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
  const Arguments command = command_for(given);
  if (Status checked = check(command); !checked.ok()) return checked;
  if (!only_show) return build(command);
  fmt::print("{}\n", fmt::join(command, " "));
  return {};
}

}  // namespace

Action define_compile(CLI::App& command) {
  pass_arguments_through(command);
  return [&command] { return compile(command.remaining()); };
}

}  // namespace tarn::cli
