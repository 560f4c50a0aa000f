// What the C library keeps for a whole process: its time zone, locale, environment and streams.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/status.hpp"
#include "base/wire.hpp"
#include "process_state/ambient/fortran.hpp"
#include "process_state/ambient/streams.hpp"

namespace tarn::ambient {

// A zone whose offset from UTC never changes.
struct FixedZone {
  std::int64_t offset_s = 0;
  std::string abbreviation;
  TARN_FIELDS(offset_s, abbreviation)

  bool operator==(const FixedZone&) const = default;
};

// What error(3) and warn(3) print first.
struct ProgramName {
  std::string full;
  std::string brief;
  std::uint64_t printer = 0;  // error_print_progname.
  TARN_FIELDS(full, brief, printer)

  bool operator==(const ProgramName&) const = default;
};

struct ProcessState {
  // The zone's file itself, since a node may lack it. Or else a rule, such as "JST-9".
  std::string zone;
  int zone_error = 0;                     // Why its file could not be read this time, as an errno.
  bool is_zone_unread = false;            // The C library still goes by an earlier TZ.
  std::optional<FixedZone> earlier_zone;  // That one, if both are fixed.
  std::vector<std::pair<int, std::string>> locales;  // By category, unless "C".
  std::string cpp_locale;                            // Likewise.
  // Hashes of the names of the environment's variables. Their values may be secret, and stay here.
  std::vector<std::uint32_t> variables;
  std::vector<StreamState> streams;
  StreamFormats formats;
  FortranOptions fortran;
  std::set<int> fortran_units;                     // That are open.
  std::pair<std::uint64_t, std::uint64_t> rand48;  // The factor and term that erand48 uses.
  ProgramName program;
  TARN_FIELDS(zone, zone_error, is_zone_unread, earlier_zone, locales, cpp_locale, variables,
              streams, formats, fortran, fortran_units, rand48, program)

  bool operator==(const ProcessState&) const = default;
};

ProcessState capture_process_state();

// The program has made a call that always reads TZ, as tzset does.
void note_zone_read();
// Or one that reads it only if no other has, as localtime_r does.
void note_zone_used();

// In a worker, from any thread: takes on the time zone and the locale. The message is for the user.
Status adopt(const ProcessState& state);
// Of the state that was adopted last.
bool caller_has_variable(std::string_view name);
bool caller_has_fortran_unit(int unit);
bool caller_has_fortran_units();
bool is_zone_unread();  // Until a body has read it.
// While it is unread: the abbreviation of main's zone, if nothing else differs. Or else null.
const char* name_of_like_zone();
bool have_formats_changed();
void restore_formats();
bool has_name_changed();  // Quick.
void restore_name();
// Whether anything has read stdin or std::cin since forget_input_reads(). Quick.
bool has_read_input();
void forget_input_reads();
inline constexpr const char* kReadInput =
    "the body read the standard input, which stays with main. Read it there, and pass the values";
// A body may keep files of its own in its worker's $TMPDIR.
std::string temporary_folder();
bool is_in_workers_folder(std::string_view path);

}  // namespace tarn::ambient
