#include "files/programs/printable.hpp"

#include <fmt/format.h>

#include <boost/locale/utf.hpp>

namespace tarn::files {

std::string printable(std::string_view text) {
  namespace utf = boost::locale::utf;
  std::string shown;
  for (const char* at = text.begin(); at != text.end();) {
    const char* next = at;
    const utf::code_point code = utf::utf_traits<char>::decode(next, text.end());
    const bool is_control = code < 0x20 || (code >= 0x7F && code < 0xA0);
    if (is_control || !utf::is_valid_codepoint(code)) {
      shown += fmt::format("\\x{:02x}", static_cast<unsigned char>(*at++));
    } else {
      shown.append(at, next);
      at = next;
    }
  }
  return shown;
}

}  // namespace tarn::files
