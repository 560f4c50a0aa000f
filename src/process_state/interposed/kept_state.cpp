// The interposed functions that keep a buffer, or a place in something, between their calls.
#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <cwchar>

#include "process_state/ambient/deputy.hpp"
#include "process_state/ambient/made_time.hpp"
#include "process_state/globals/start.hpp"
#include "process_state/interposed/interposed.hpp"

namespace tarn::ambient {
namespace {

// Only the program itself has that state.
void ask_for_program(const void* code, const char* cause) {
  if (descriptors_of(code) != nullptr) ask_for_caller(cause);
}

// The call overwrites its whole buffer, so a worker's result is the program's.
void note_buffer(const void* code, const char* cause) {
  if (descriptors_of(code) != nullptr && !deputy::go_on_as_trial()) ask_for_caller(cause);
}

void read_zone_for(const void* code) {
  if (is_zone_unread())
    ask_for_program(code,
                    "main has changed TZ, and the body makes the C library read it. Call tzset in "
                    "main, after setenv");
  note_zone_read();
}

// The C library's search starts at the offset from UTC that its last call found, and that decides a
// time which comes twice.
std::time_t make_time(const void* code, std::tm* parts, std::time_t (*real)(std::tm*)) {
  read_zone_for(code);
  const std::tm given = *parts;
  const std::time_t result = real(parts);
  const Ambient* ambient = ambient_of(code);
  if (daylight == 0) return result;
  if (given.tm_isdst < 0 || (ambient != nullptr && ambient->is_serial())) {
    ask_for_program(code,
                    "the body calls mktime with a negative tm_isdst, and when summer time ends the "
                    "result depends on the call before. Set tm_isdst, or use timegm");
  } else if (ambient == nullptr) {
    ask_for_program(code,
                    "a thread that the body has started calls mktime, which leaves main a guess "
                    "about summer time. Call it on the body's own thread, or use timegm");
  } else if (note_made_time != nullptr) {
    note_made_time(MadeTime::of(given, result));
  }
  return result;
}

void check_zone_is_read(const void* code, const char* name) {
  if (!is_zone_unread()) return note_zone_used();
  if (name_of_like_zone() == nullptr && is_bodys(code))
    refuse(
        "the body called {}, but main has changed TZ without calling tzset. Call it after setenv",
        name);
}

std::tm* with_mains_zone_name(std::tm* parts) {
  if (const char* name = name_of_like_zone(); name != nullptr && parts != nullptr)
    parts->tm_zone = name;
  return parts;
}

// For %s the C library calls its own mktime, which reads TZ.
template <class Letter>
std::size_t noted_format(const void* code, const Letter* format, const std::tm* parts,
                         std::size_t written) {
  constexpr std::string_view kModifiers = "_-+^#0123456789EO";
  bool is_in_field = false;
  for (const Letter* at = format; written != 0 && *at != 0; ++at) {
    if (is_in_field && std::ranges::count(kModifiers, *at) > 0) continue;
    if (is_in_field && *at == 's') {
      std::tm again = *parts;
      descriptors_of(code) != nullptr ? void(make_time(code, &again, std::mktime))
                                      : read_zone_for(code);
    }
    is_in_field = !is_in_field && *at == '%';
  }
  return written;
}

// Libraries under the runtime make such calls too, and a plain program would not.
void note_programs_use(const void* code) {
  if (globals::has_started() &&
      find_range(globals::start().own_modules, globals::address_of(code)) != nullptr)
    note_zone_used();
}

void refuse_listing(const void* code, const char* name) {
  if (is_bodys(code))
    refuse("the body called {}, whose place in its list stays with main. Call it there", name);
}

}  // namespace

#define TARN_SHARES(name) \
  "the body calls " #name ", whose buffer all threads share. Use " #name "_r, or another function"
#define TARN_BUFFERED(Result, name, parameters, arguments)                         \
  TARN_INTERPOSE(Result, name, parameters, note_buffer(caller, TARN_SHARES(name)); \
                 return real arguments)
#define TARN_STATEFUL(Result, name, parameters, arguments)                             \
  TARN_INTERPOSE(Result, name, parameters, ask_for_program(caller, TARN_SHARES(name)); \
                 return real arguments)
#define TARN_SPLITS_TIME(Result, name, note_zone)                                                 \
  TARN_INTERPOSE(Result, name, (const std::time_t* time), note_buffer(caller, TARN_SHARES(name)); \
                 note_zone; return real(time))

TARN_SPLITS_TIME(std::tm*, gmtime, note_zone_used())
TARN_SPLITS_TIME(std::tm*, localtime, read_zone_for(caller))
TARN_SPLITS_TIME(char*, ctime, read_zone_for(caller))
TARN_BUFFERED(char*, asctime, (const std::tm* parts), (parts))
TARN_BUFFERED(char*, ecvt, (double x, int digits, int* point, int* sign), (x, digits, point, sign))
TARN_BUFFERED(char*, fcvt, (double x, int digits, int* point, int* sign), (x, digits, point, sign))
TARN_BUFFERED(char*, qecvt, (long double x, int digits, int* point, int* sign),
              (x, digits, point, sign))
TARN_BUFFERED(char*, qfcvt, (long double x, int digits, int* point, int* sign),
              (x, digits, point, sign))
TARN_BUFFERED(char*, l64a, (long number), (number))
TARN_STATEFUL(std::tm*, getdate, (const char* text), (text))
TARN_STATEFUL(char*, tmpnam, (char* out), (out))
TARN_BUFFERED(char*, ether_ntoa, (const void* address), (address))
TARN_BUFFERED(void*, ether_aton, (const char* text), (text))
TARN_STATEFUL(char*, strtok, (char* text, const char* separators), (text, separators))

TARN_INTERPOSE(void, tzset, (), read_zone_for(caller); real())
TARN_INTERPOSE(std::tm*, localtime_r, (const std::time_t* time, std::tm* parts),
               check_zone_is_read(caller, "localtime_r");
               return with_mains_zone_name(real(time, parts)))
// Those without a locale ignore it.
#define TARN_FORMATS_TIME(name, Letter)                                                        \
  TARN_INTERPOSE(                                                                              \
      std::size_t, name,                                                                       \
      (void* out, std::size_t size, const Letter* format, const std::tm* parts, void* locale), \
      return noted_format(caller, format, parts, real(out, size, format, parts, locale)))
TARN_FORMATS_TIME(strftime, char)
TARN_FORMATS_TIME(strftime_l, char)
TARN_FORMATS_TIME(__strftime_l, char)
TARN_FORMATS_TIME(wcsftime, wchar_t)
TARN_FORMATS_TIME(wcsftime_l, wchar_t)
TARN_FORMATS_TIME(__wcsftime_l, wchar_t)
TARN_INTERPOSE(char*, ctime_r, (const std::time_t* time, char* out),
               check_zone_is_read(caller, "ctime_r");
               return real(time, out))
TARN_INTERPOSE(std::tm*, gmtime_r, (const std::time_t* time, std::tm* parts),
               note_programs_use(caller);
               return real(time, parts))
TARN_INTERPOSE(std::time_t, timegm, (std::tm * parts), note_programs_use(caller);
               return real(parts))
TARN_INTERPOSE(std::time_t, mktime, (std::tm * parts), return make_time(caller, parts, real))
TARN_INTERPOSE(std::time_t, timelocal, (std::tm * parts), return make_time(caller, parts, real))

constexpr const char* kSharesConversion =
    "the body converts multibyte characters with the state that all threads share. Pass an "
    "mbstate_t of its own";
#define TARN_CONVERTS(name, parameters, ...)                                       \
  TARN_INTERPOSE(std::size_t, name, parameters,                                    \
                 if (given == nullptr) ask_for_program(caller, kSharesConversion); \
                 return real(__VA_ARGS__, given))
#define TARN_DECODES(name)                                                                       \
  TARN_CONVERTS(name, (void* out, const char* in, std::size_t size, std::mbstate_t* given), out, \
                in, size)

TARN_DECODES(mbrtowc)
TARN_DECODES(mbrtoc16)
TARN_DECODES(mbrtoc32)
TARN_CONVERTS(mbrlen, (const char* in, std::size_t size, std::mbstate_t* given), in, size)
TARN_CONVERTS(__mbrlen, (const char* in, std::size_t size, std::mbstate_t* given), in, size)
TARN_CONVERTS(c16rtomb, (char* out, char16_t in, std::mbstate_t* given), out, in)

#define TARN_LISTS(name) \
  TARN_INTERPOSE(void*, name, (), refuse_listing(caller, #name); return real())

TARN_LISTS(getpwent)
TARN_LISTS(getgrent)
TARN_LISTS(gethostent)
TARN_LISTS(getnetent)
TARN_LISTS(getprotoent)
TARN_LISTS(getservent)
TARN_LISTS(getutent)
TARN_LISTS(getutxent)
TARN_LISTS(getusershell)

// The C library opens the files itself, and passes over those that a worker is denied.
using Word = std::intptr_t;
#define TARN_SEARCHES(name)                                                                    \
  TARN_INTERPOSE(Word, name, (Word a, Word b, Word c, Word d, Word e),                         \
                 ask_for_program(caller, "the body calls " #name ", which reads files that a " \
                                         "worker may lack. Call it in main");                  \
                 return real(a, b, c, d, e))

TARN_SEARCHES(wordexp)
TARN_SEARCHES(fts_open)
TARN_SEARCHES(fts64_open)
TARN_SEARCHES(getpwuid)
TARN_SEARCHES(getpwuid_r)
TARN_SEARCHES(getpwnam)
TARN_SEARCHES(getpwnam_r)
TARN_SEARCHES(getgrgid)
TARN_SEARCHES(getgrgid_r)
TARN_SEARCHES(getgrnam)
TARN_SEARCHES(getgrnam_r)

}  // namespace tarn::ambient
