#include "cli/precompiled_header.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <fstream>
#include <map>

#include "base/os/process.hpp"

namespace tarn::cli::compiler {
namespace {

constexpr std::string_view kHeader = "tarn/detail/precompiled.hpp";
constexpr std::size_t kMostKept = 8;  // Each takes about 80 MB.
constexpr std::uintmax_t kLeastFreeBytes = std::uintmax_t{1} << 30;

// Whether only comments and the system's headers come before tarn.hpp, so that it may come first.
bool begins_with_tarn(const os::Path& source) {
  if (std::error_code ignored; !is_regular_file(source, ignored)) return false;
  std::ifstream file(source);
  for (std::string line; std::getline(file, line);) {
    absl::string_view text = absl::StripAsciiWhitespace(line);
    if (absl::EndsWith(text, "\\")) return false;
    text = absl::StripAsciiWhitespace(text.substr(0, text.find("//")));
    if (text.empty()) continue;
    if (!absl::ConsumePrefix(&text, "#include ")) return false;
    const std::string name(text);
    if (fits(name, R"(<tarn/tarn.hpp> "tarn/tarn.hpp")")) return true;
    if (fnmatch("<@(+([a-z_])|@(sys/+([a-z])|dlfcn|fcntl|math|omp|pthread|stdio|stdlib|unistd).h)>",
                name.c_str(), FNM_EXTMATCH) != 0)
      return false;
  }
  return false;
}

// The flags that bear on the header, or none if the command can't use it. g++ itself passes over a
// precompiled header that names one of the program's own macros.
std::optional<Arguments> flags_for_header(const Arguments& arguments) {
  Arguments flags;
  bool has_source = false;
  for (auto next = arguments.begin(); next != arguments.end(); ++next) {
    std::string word = *next;
    if (fits(word, "-[oDUILl] -Xlinker") && next + 1 != arguments.end()) word += *++next;
    if (fits(word, "[!@-]*.cpp [!@-]*.cc [!@-]*.cxx")) {
      if (!begins_with_tarn(word)) return std::nullopt;
      has_source = true;
    } else if (fits(word, "-Wp,* -fsyntax-only -fdump-* -fopt-info* -g3 -ggdb3 -O0")) {
      return std::nullopt;
    } else if (fits(
                   word,
                   "-[OgfmWUI]* -w -D_* -DTARN_* -DNDEBUG* -std=* -pthread -pedantic* --param=*")) {
      flags.push_back(word);
    } else if (!fits(word, "-c -[oDLl]* -Xlinker* -pie -shared -rdynamic *.[oa] *.so")) {
      return std::nullopt;
    }
  }
  std::erase_if(flags, [](const std::string& flag) { return flag.starts_with("-Wl,"); });
  return has_source ? std::optional(flags) : std::nullopt;
}

// Gives the output. The program's own compilation reports whatever is wrong.
std::optional<std::string> run_on_header(const Arguments& command, const Arguments& more) {
  Result<os::Finished> done = os::run(
      with(with(command, more), {"-x", "c++-header", os::install_prefix() / "include" / kHeader}),
      STDOUT_FILENO, {.is_quiet = true});
  return done.ok() && done->succeeded ? std::optional(std::move(done->output)) : std::nullopt;
}

// A hash of the command, and of the text of every header and built-in macro. Empty if that fails.
std::string name_for(const Arguments& command) {
  const auto text = run_on_header(command, {"-E", "-fdirectives-only", "-fno-working-directory"});
  if (!text) return {};
  const std::string all = *text + absl::StrJoin(command, "\n");
  return fmt::format("{:016x}", XXH3_64bits(all.data(), all.size()));
}

// Empty if another user could put code there.
os::Path own_cache() {
  std::error_code error;
  const os::Path temporary = std::filesystem::temp_directory_path(error);
  if (error) return {};
  const os::Path cache = temporary / fmt::format("tarn-headers-{}", geteuid());
  ::mkdir(cache.c_str(), S_IRWXU);
  struct stat facts {};
  const bool is_own = ::lstat(cache.c_str(), &facts) == 0 && S_ISDIR(facts.st_mode) &&
                      facts.st_uid == geteuid() && (facts.st_mode & (S_IRWXG | S_IRWXO)) == 0;
  return is_own ? cache : os::Path();
}

os::Path header_in(const os::Path& entry) { return entry / fmt::format("{}.gch", kHeader); }

void drop_least_used(const os::Path& cache) {
  std::error_code error;
  std::multimap<std::filesystem::file_time_type, os::Path> entries;
  for (const auto& entry : std::filesystem::directory_iterator(cache, error))
    entries.emplace(entry.last_write_time(error), entry.path());
  for (; entries.size() > kMostKept; entries.erase(entries.begin()))
    remove_all(entries.begin()->second, error);
}

// One process makes it, and others do without. It appears whole, and only if no header has changed.
void make_header(const Arguments& command, const os::Path& entry) {
  std::error_code error;
  if (space(entry.parent_path(), error).available < kLeastFreeBytes) return;
  create_directories(header_in(entry).parent_path(), error);
  const Result<os::Descriptor> lock = os::open(entry / "lock", O_WRONLY | O_CREAT);
  if (!lock.ok() || !try_lock(*lock, os::Lock::kExclusive) || exists(header_in(entry), error))
    return;
  drop_least_used(entry.parent_path());
  const os::Path part = entry / "part";
  const bool is_made =
      run_on_header(command, {"-c", "-o", part}) && name_for(command) == entry.filename();
  const Result<os::Descriptor> made = os::open(part, O_RDONLY);
  // If the entry was dropped meanwhile, another process may be writing that file.
  if (struct stat facts{}; ::fstat(lock->get(), &facts) != 0 || facts.st_nlink == 0) return;
  if (is_made && made.ok() && ::fsync(made->get()) == 0) rename(part, header_in(entry), error);
  remove(part, error);
}

}  // namespace

PrecompiledHeader::PrecompiledHeader(const Arguments& compiler, const Arguments& arguments) {
  const std::optional<Arguments> flags = flags_for_header(arguments);
  if (!flags) return;
  options_ = {"-include", std::string(kHeader)};
  const Arguments command = with(compiler, *flags);
  const os::Path cache = own_cache();
  const std::string name = cache.empty() ? "" : name_for(command);
  if (name.empty()) return;
  const os::Path entry = cache / name;
  if (std::error_code error; exists(header_in(entry), error)) {
    last_write_time(entry, std::filesystem::file_time_type::clock::now(), error);
    append(options_, {"-iquote", entry});
    used_ = header_in(entry);
  } else {
    maker_ = std::jthread(make_header, command, entry);
  }
}

bool PrecompiledHeader::discard_if_blamed(const std::string& messages) {
  if (used_.empty() || !fits(messages, "*PCH* *.gch* *internal?compiler?error*")) return false;
  std::error_code ignored;
  remove(std::exchange(used_, {}), ignored);
  return true;
}

}  // namespace tarn::cli::compiler
