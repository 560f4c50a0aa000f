#include "process_state/ambient/process.hpp"

#include <error.h>
#include <langinfo.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cerrno>
#include <climits>
#include <clocale>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <locale>
#include <map>
#include <mutex>
#include <optional>

#include "process_state/ambient/fortran_units.hpp"
#include "process_state/ambient/own_files.hpp"

namespace tarn::ambient {
namespace {

constexpr std::string_view kZoneFileMagic = "TZif";

std::mutex adopting;
std::optional<ProcessState> adopted;

constinit std::mutex read_zone_mutex;
constinit std::array<char, PATH_MAX> read_zone_name{};
constinit std::atomic<bool> has_read_zone = false;
constinit std::atomic<bool> callers_zone_is_unread = false;
constinit std::atomic<const char*> like_zone_name = nullptr;
constinit std::atomic<std::uint64_t> adopted_name_pointers = 0;  // Their hash, once there are any.

// For text that bodies may keep pointers to. Only while adopting.
char* lasting(const std::string& text) {
  static auto& texts = *new std::map<std::string, std::string>;
  return texts.try_emplace(text, text).first->second.data();
}

// Nothing returns them, but a step from 0 gives the one, and a step from 1 their sum.
std::pair<std::uint64_t, std::uint64_t> rand48_constants() {
  const auto step_from = [](unsigned short low) {
    std::array<unsigned short, 3> x{low};
    nrand48(x.data());
    return x[0] | std::uint64_t{x[1]} << 16 | std::uint64_t{x[2]} << 32;
  };
  return {step_from(1) - step_from(0), step_from(0)};
}

void adopt_rand48(std::uint64_t factor, std::uint64_t term) {
  std::array<unsigned short, 7> words{};
  for (std::size_t k = 0; k < 3; ++k) words[3 + k] = static_cast<unsigned short>(factor >> 16 * k);
  words[6] = static_cast<unsigned short>(term);
  lcong48(words.data());
}

ProgramName program_name() {
  const auto text_of = [](const char* name) { return name != nullptr ? name : ""; };
  return {text_of(program_invocation_name), text_of(program_invocation_short_name),
          std::bit_cast<std::uint64_t>(error_print_progname)};
}

// Not of the text, as a body may have left pointers to its own stack. It may be writing them now.
[[gnu::no_sanitize("thread")]] std::uint64_t hash_of_name_pointers() {
  const std::array words{reinterpret_cast<std::uintptr_t>(program_invocation_name),
                         reinterpret_cast<std::uintptr_t>(program_invocation_short_name),
                         reinterpret_cast<std::uintptr_t>(error_print_progname)};
  return XXH3_64bits(words.data(), sizeof words) | 1;
}

void adopt_name(const ProgramName& name) {
  program_invocation_name = lasting(name.full);
  program_invocation_short_name = lasting(name.brief);
  error_print_progname = std::bit_cast<void (*)()>(name.printer);
  adopted_name_pointers = hash_of_name_pointers();
}

std::uint32_t hash_of(std::string_view text) {
  return static_cast<std::uint32_t>(XXH3_64bits(text.data(), text.size()));
}

// As tzset(3) reads TZ. Sets `error` if it can't tell whether a file has that name, or what is in
// it.
std::string zone_named(std::string name, int& error) {
  if (name.starts_with(':')) name.erase(0, 1);
  const char* folder = std::getenv("TZDIR");
  const std::filesystem::path zones = folder != nullptr ? folder : "/usr/share/zoneinfo";
  std::ifstream file(zones / name, std::ios::binary);
  std::string contents;
  for (char letter = 0; file.get(letter);) contents += letter;
  constexpr std::array kNoZoneFile{ENOENT, ENOTDIR, EISDIR, EACCES, ENAMETOOLONG, ELOOP};
  if (!file.eof() && std::ranges::count(kNoZoneFile, errno) == 0) error = errno;
  if (contents.starts_with(kZoneFileMagic)) return contents;
  return name.starts_with('/') ? "" : name;
}

const char* zone_name() {
  const char* variable = std::getenv("TZ");
  return variable != nullptr ? variable : "/etc/localtime";
}

// Remembers the latest, as its file is slow to read.
class Zones {
 public:
  std::string named(const std::string& name, int& error) {
    const std::lock_guard lock(mutex_);
    if (latest_.first == name) return latest_.second;
    std::string zone = zone_named(name, error);
    if (error == 0) latest_ = {name, zone};
    return zone;
  }

 private:
  std::mutex mutex_;
  std::pair<std::string, std::string> latest_;
};

std::string current_zone(int& error) {
  static Zones& zones = *new Zones;  // Loops may outlive statics.
  return zones.named(zone_name(), error);
}

// The one that the C library read last, if that is another.
std::optional<std::string> other_read_zone(const std::string& zone, int& error) {
  static Zones& zones = *new Zones;
  std::unique_lock lock(read_zone_mutex);
  const std::string name = read_zone_name.data();
  lock.unlock();
  if (!has_read_zone || name == zone_name()) return std::nullopt;
  const std::string read = zones.named(name, error);
  return read != zone ? std::optional(read) : std::nullopt;
}

bool is_fixed(std::string_view zone) {
  if (zone.starts_with(kZoneFileMagic)) {
    // The last header counts no leap seconds, no transitions and one kind of time. See tzfile(5).
    constexpr std::size_t kCountsAt = 28;
    constexpr std::string_view kCounts("\0\0\0\0\0\0\0\0\0\0\0\1", 12);
    const std::string_view header = zone.substr(zone.rfind(kZoneFileMagic));
    return header.size() > kCountsAt && header.substr(kCountsAt).starts_with(kCounts);
  }
  // A rule with a name and an offset, and no summer time after those.
  const std::size_t offset_at =
      zone.starts_with('<') ? zone.find('>') + 1 : zone.find_first_of("+-0123456789");
  return zone.find_first_not_of("+-0123456789:", offset_at) == std::string_view::npos;
}

// Asks the C library, which doesn't read TZ again for this.
FixedZone fixed_zone_in_force() {
  const std::time_t time = 0;
  std::tm parts{};
  localtime_r(&time, &parts);
  return {parts.tm_gmtoff, parts.tm_zone != nullptr ? parts.tm_zone : ""};
}

Status adopt_zone(const std::string& zone) {
  std::string name = zone;
  // Usually it is this machine's own zone, and then a full disk is no obstacle.
  int harmless = 0;
  static const auto& kOwnZone = *new std::string(zone_named("/etc/localtime", harmless));
  if (zone.starts_with(kZoneFileMagic) && zone == kOwnZone) {
    name = "/etc/localtime";
  } else if (zone.starts_with(kZoneFileMagic)) {
    name = fmt::format("{}/{}{:x}", temporary_folder(), kZoneFilePrefix, hash_of(zone));
    if (!(std::ofstream(name, std::ios::binary) << zone << std::flush))
      return fault(Code::kCannotSpill, "a worker could not write its time zone to {}", name);
  }
  setenv("TZ", name.c_str(), 1);
  tzset();
  return {};
}

Status lacks_locale(std::string_view name) {
  return fault(Code::kInvalid,
               "main has set the locale \"{}\", which a node lacks. Install it there, or set it "
               "only on the streams that need it, with imbue",
               name);
}

Status adopt_locale(const ProcessState& state) {
  if (state.cpp_locale == "*")
    return fault(Code::kInvalid,
                 "main has made a locale with facets of its own the global one, and those can't "
                 "travel. Set it only on the streams that need it, with imbue");
  try {
    std::locale::global(state.cpp_locale.empty() ? std::locale::classic()
                                                 : std::locale(state.cpp_locale));
  } catch (const std::runtime_error&) {
    return lacks_locale(state.cpp_locale);
  }
  std::setlocale(LC_ALL, "C");
  for (const auto& [category, name] : state.locales)
    if (std::setlocale(category, name.c_str()) == nullptr) return lacks_locale(name);
  return {};
}

}  // namespace

ProcessState capture_process_state() {
  ProcessState state;
  state.zone = current_zone(state.zone_error);
  if (const std::optional<std::string> read = other_read_zone(state.zone, state.zone_error)) {
    state.is_zone_unread = true;
    if (is_fixed(*read) && is_fixed(state.zone)) state.earlier_zone = fixed_zone_in_force();
  }
  for (int category = LC_CTYPE; category <= LC_IDENTIFICATION; ++category) {
    // Unlike setlocale, this heeds uselocale.
    const std::string_view name = category == LC_ALL ? "C" : nl_langinfo(_NL_LOCALE_NAME(category));
    if (name != "C") state.locales.emplace_back(category, name);
  }
  if (const std::locale global; global != std::locale::classic()) state.cpp_locale = global.name();
  for (char** entry = environ; entry != nullptr && *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    state.variables.push_back(hash_of(text.substr(0, text.find('='))));
  }
  state.streams = capture_streams();
  state.formats = capture_formats();
  state.fortran = fortran_options();
  state.fortran_units = open_fortran_units();
  state.rand48 = rand48_constants();
  state.program = program_name();
  return state;
}

void note_zone_read() {
  callers_zone_is_unread = false;
  const char* name = zone_name();
  const std::lock_guard lock(read_zone_mutex);
  read_zone_name[std::string_view(name).copy(read_zone_name.data(), PATH_MAX - 1)] = '\0';
  has_read_zone = true;
}

void note_zone_used() {
  if (!has_read_zone) note_zone_read();
}

Status adopt(const ProcessState& state) {
  const std::lock_guard lock(adopting);
  if (state.zone_error != 0)
    return fault(Code::kInvalid, "the program could not read the file of its time zone: {}",
                 std::generic_category().message(state.zone_error));
  callers_zone_is_unread = state.is_zone_unread;  // A body may have read it here.
  if (adopted == state) return {};
  const std::optional<ProcessState> before = std::exchange(adopted, std::nullopt);
  Status status;
  if (!before || before->zone != state.zone) status = adopt_zone(state.zone);
  const std::optional<FixedZone>& earlier = state.earlier_zone;
  like_zone_name = earlier && earlier->offset_s == fixed_zone_in_force().offset_s
                       ? lasting(earlier->abbreviation)
                       : nullptr;
  callers_zone_is_unread = state.is_zone_unread;
  if (status.ok() &&
      (!before || before->locales != state.locales || before->cpp_locale != state.cpp_locale))
    status = adopt_locale(state);
  if (!before || before->streams != state.streams) adopt(state.streams);
  if (capture_formats() != state.formats) set_formats(state.formats);
  if (!before || before->fortran != state.fortran) adopt(state.fortran);
  reserve_fortran_units(state.fortran_units);
  if (!before || before->rand48 != state.rand48)
    adopt_rand48(state.rand48.first, state.rand48.second);
  if (!before || before->program != state.program) adopt_name(state.program);
  if (status.ok()) adopted = state;
  return status;
}

bool caller_has_variable(std::string_view name) {
  const std::lock_guard lock(adopting);
  return adopted && std::ranges::count(adopted->variables, hash_of(name)) > 0;
}

bool caller_has_fortran_unit(int unit) {
  const std::lock_guard lock(adopting);
  return adopted && adopted->fortran_units.contains(unit);
}

bool caller_has_fortran_units() {
  const std::lock_guard lock(adopting);
  return adopted && !adopted->fortran_units.empty();
}

bool is_zone_unread() { return callers_zone_is_unread; }

const char* name_of_like_zone() { return callers_zone_is_unread ? like_zone_name.load() : nullptr; }

bool have_formats_changed() {
  const std::lock_guard lock(adopting);
  return adopted && capture_formats() != adopted->formats;
}

void restore_formats() {
  const std::lock_guard lock(adopting);
  if (adopted && capture_formats() != adopted->formats) set_formats(adopted->formats);
}

bool has_name_changed() {
  const std::uint64_t given = adopted_name_pointers;
  return given != 0 && given != hash_of_name_pointers();
}

void restore_name() {
  const std::lock_guard lock(adopting);
  if (adopted && has_name_changed()) adopt_name(adopted->program);
}

// A worker's is empty, so any read meets its end.
bool has_read_input() { return feof_unlocked(stdin) != 0; }

void forget_input_reads() {
  std::clearerr(stdin);
  std::cin.clear();
}

std::string temporary_folder() {
  const char* folder = std::getenv("TMPDIR");
  return folder != nullptr ? folder : "/tmp";
}

bool is_in_workers_folder(std::string_view path) { return path.starts_with(temporary_folder()); }

}  // namespace tarn::ambient
