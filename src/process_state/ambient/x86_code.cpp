#include "process_state/ambient/x86_code.hpp"

#include <string_view>

namespace tarn::ambient::x86 {
namespace {

// What follows each opcode, sixteen to a line:
//   .  nothing             m  an operand (ModRM)       t  one, and for TEST a constant
//   1, 2, 3, 4  that many bytes                        B  an operand and a byte
//   z  2 or 4 bytes        v  2, 4 or 8 bytes          Z  an operand and 2 or 4 bytes
//   a  an address          p  (it is a prefix)         ?  (it is an escape, or unknown)
constexpr std::string_view kPlainForms =
    "mmmm1z??mmmm1z??"
    "mmmm1z??mmmm1z??"
    "mmmm1zp?mmmm1zp?"
    "mmmm1zp?mmmm1zp?"
    "pppppppppppppppp"
    "................"
    "???mppppzZ1B...."
    "1111111111111111"
    "BZ?Bmmmmmmmmmmmm"
    "..........?....."
    "aaaa....1z......"
    "11111111vvvvvvvv"
    "BB2.??BZ3.2..1?."
    "mmmm???.mmmmmmmm"
    "1111111144?1...."
    "p.pp..tt......mm";
constexpr std::string_view kFormsAfter0F =
    "mmmm?.....?.?m.B"
    "mmmmmmmmmmmmmmmm"
    "????????mmmmmmmm"
    "......?.????????"
    "mmmmmmmmmmmmmmmm"
    "mmmmmmmmmmmmmmmm"
    "mmmmmmmmmmmmmmmm"
    "BBBBmmm.?m??mmmm"
    "4444444444444444"
    "mmmmmmmmmmmmmmmm"
    "...mBm??...mBmmm"
    "mmmmmmmmmmBmmmmm"
    "mmBmBBBm........"
    "mmmmmmmmmmmmmmmm"
    "mmmmmmmmmmmmmmmm"
    "mmmmmmmmmmmmmmmm";

class Reader {
 public:
  explicit Reader(std::span<const std::uint8_t> code) : code_(code) {}

  std::optional<Instruction> read() {
    read_prefixes();
    const int map = read_map();
    const std::size_t opcode_at = at_;
    if (!skip(read_opcode(map)) || at_ > code_.size()) return std::nullopt;
    return Instruction{at_, opcode_at, map};
  }

 private:
  int peek(std::size_t ahead = 0) const {
    return at_ + ahead < code_.size() ? code_[at_ + ahead] : 0;
  }

  int take(std::size_t size = 1) {
    const int first = peek();
    at_ += size;
    return first;
  }

  void read_prefixes() {
    while (kPlainForms[peek()] == 'p') {
      const int prefix = take();
      is_narrow_ |= prefix == 0x66;
      has_short_address_ |= prefix == 0x67;
      is_wide_ = (prefix & 0xf8) == 0x48;
    }
  }

  int read_map() {
    const int escape = peek();
    const bool is_xop = escape == 0x8f && (peek(1) & 0x18) != 0;
    is_vector_ = escape == 0xc5 || escape == 0xc4 || escape == 0x62 || is_xop;
    if (!is_vector_ && escape != 0x0f) return 0;
    take();
    if (escape == 0xc4 || is_xop) return take(2) & 0x1f;
    if (escape == 0x62) return take(3) & 7;
    if (escape == 0xc5) {
      take();
    } else if (peek() == 0x38 || peek() == 0x3a) {
      return take() == 0x38 ? 2 : 3;
    }
    return 1;
  }

  // Returns its form.
  char read_opcode(int map) {
    const int opcode = take();
    if (map == 0 && kPlainForms[opcode] == 't') {
      if ((peek() & 0x30) != 0) return 'm';
      return opcode == 0xf6 ? 'B' : 'Z';
    }
    switch (map) {
      case 0:
        return kPlainForms[opcode];
      case 1:
        return is_vector_ && kFormsAfter0F[opcode] == '?' ? 'm' : kFormsAfter0F[opcode];
      case 2:
      case 5:
      case 6:
        return 'm';
      case 3:
        return 'B';
      default:
        return '?';
    }
  }

  void skip_operand() {
    const int mode = peek() >> 6;
    int base = take() & 7;
    if (mode == 3) return;
    if (base == 4) base = take() & 7;
    if (mode == 1) at_ += 1;
    if (mode == 2 || (mode == 0 && base == 5)) at_ += 4;
  }

  bool skip(char form) {
    const std::size_t word = is_narrow_ && !is_wide_ ? 2 : 4;
    if (form == 'm' || form == 'B' || form == 'Z') skip_operand();
    if (form == 'B') at_ += 1;
    if (form == 'z' || form == 'Z') at_ += word;
    if (form == 'v') at_ += is_wide_ ? 8 : word;
    if (form == 'a') at_ += has_short_address_ ? 4 : 8;
    if (form >= '1' && form <= '4') at_ += form - '0';
    return form != '?';
  }

  std::span<const std::uint8_t> code_;
  std::size_t at_ = 0;
  bool is_narrow_ = false;
  bool is_wide_ = false;
  bool has_short_address_ = false;
  bool is_vector_ = false;
};

}  // namespace

std::optional<Instruction> first_instruction(std::span<const std::uint8_t> code) {
  return Reader(code).read();
}

}  // namespace tarn::ambient::x86
