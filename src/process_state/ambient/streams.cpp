#include "process_state/ambient/streams.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <ext/stdio_filebuf.h>
#include <ext/stdio_sync_filebuf.h>
#include <iostream>
#include <locale>
#include <optional>

#include "process_state/ambient/ambient.hpp"

namespace tarn::ambient {
namespace {

std::array<std::ostream*, 3> streams() { return {&std::cout, &std::cerr, &std::clog}; }

// A stream works out its fill character when it is first asked, which no two threads may do at
// once.
[[maybe_unused]] const bool kHaveFills =
    std::ranges::all_of(streams(), [](const std::ostream* stream) { return stream->fill() != 0; });

StreamFormat format_of(const std::ostream& stream, std::int64_t width) {
  return {static_cast<int>(stream.flags()), stream.precision(), stream.fill(), width};
}

// sync_with_stdio(false) replaces the one kind of buffer with the other.
std::FILE* file_of(std::streambuf* buffer) {
  if (auto* synced = dynamic_cast<__gnu_cxx::stdio_sync_filebuf<char>*>(buffer))
    return synced->file();
  auto* own = dynamic_cast<__gnu_cxx::stdio_filebuf<char>*>(buffer);
  return own != nullptr ? own->file() : nullptr;
}

int descriptor_of(std::streambuf* buffer) {
  const std::FILE* file = file_of(buffer);
  return file == stdout ? STDOUT_FILENO : file == stderr ? STDERR_FILENO : -1;
}

// Empty if it has facets of main's own, or this node lacks it.
std::optional<std::locale> locale_named(const std::string& name) {
  try {
    return std::locale(name);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

class RefusingBuffer : public std::streambuf {
  int_type overflow(int_type character) override {
    const Kept kept;
    refuse_from_body(
        "the body printed to std::cout, std::cerr or std::clog, which main has given a buffer or a "
        "locale of its own. Return the values with tarn::collect, and print them in main");
    return traits_type::not_eof(character);
  }
};

}  // namespace

StreamFormats capture_formats() {
  StreamFormats formats;
  std::ranges::transform(streams(), formats.begin(), [](const std::ostream* stream) {
    return format_of(*stream, stream->width());
  });
  return formats;
}

bool have_lasting_formats(const StreamFormats& formats) {
  return std::ranges::equal(streams(), formats,
                            [](const std::ostream* stream, const StreamFormat& format) {
                              return format_of(*stream, format.width) == format;
                            });
}

void set_formats(const StreamFormats& formats) {
  for (std::size_t k = 0; k < formats.size(); ++k) {
    streams()[k]->flags(static_cast<std::ios::fmtflags>(formats[k].flags));
    streams()[k]->precision(formats[k].precision);
    streams()[k]->fill(static_cast<char>(formats[k].fill));
    streams()[k]->width(formats[k].width);
  }
}

std::vector<StreamState> capture_streams() {
  std::vector<StreamState> states;
  for (const std::ostream* stream : streams()) {
    states.push_back({static_cast<int>(stream->rdstate()), descriptor_of(stream->rdbuf()),
                      stream->getloc().name()});
  }
  return states;
}

void adopt(const std::vector<StreamState>& states) {
  static auto& refusing = *new RefusingBuffer;
  for (std::size_t k = 0; k < std::min(states.size(), streams().size()); ++k) {
    static const std::array kOwn{new __gnu_cxx::stdio_sync_filebuf<char>(stdout),
                                 new __gnu_cxx::stdio_sync_filebuf<char>(stderr)};
    std::ostream* stream = streams()[k];
    const std::optional<std::locale> locale = locale_named(states[k].locale);
    stream->exceptions(std::ios::goodbit);
    stream->rdbuf(states[k].descriptor < 0 || !locale
                      ? static_cast<std::streambuf*>(&refusing)
                      : kOwn[states[k].descriptor == STDOUT_FILENO ? 0 : 1]);
    if (locale) stream->imbue(*locale);
    stream->clear(static_cast<std::ios::iostate>(states[k].errors));
  }
}

}  // namespace tarn::ambient
