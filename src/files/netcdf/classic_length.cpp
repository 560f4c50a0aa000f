#include "files/netcdf/classic_length.hpp"

#include <array>
#include <cmath>
#include <fstream>

namespace tarn::files {
namespace {

constexpr std::array kTypeSizes = {0, 1, 1, 2, 4, 4, 8, 1, 2, 4, 8, 8};  // By nc_type.

// Sizes are kept as Numbers, which are exact up to 2^64 and do not wrap past it.
Number padded(Number bytes) { return std::ceil(bytes / 4) * 4; }

struct Placed {
  Number begin = 0;
  Number bytes = 0;  // Of one record, if it has records.
  bool has_records = false;
};

class Header {
 public:
  Header(std::istream& input, std::uintmax_t file_size, int version)
      : input_(input), file_size_(file_size), version_(version) {}

  // The end of the last value of any variable.
  Number end_of_data() {
    const Number records = count();
    for (std::uint64_t left = list(); left > 0; --left) {
      skip(count());
      dimensions_.push_back(count());
    }
    skip_attributes();
    std::vector<Placed> variables;
    for (std::uint64_t left = list(); left > 0; --left) variables.push_back(variable());

    const bool is_padded = std::ranges::count_if(variables, &Placed::has_records) > 1;
    Number record_bytes = 0;
    for (const Placed& placed : variables)
      if (placed.has_records) record_bytes += is_padded ? padded(placed.bytes) : placed.bytes;
    Number end = 0;
    for (const Placed& placed : variables) {
      if (placed.has_records && records == 0) continue;
      const Number earlier = placed.has_records ? (records - 1) * record_bytes : 0;
      end = std::max(end, placed.begin + earlier + placed.bytes);
    }
    return end;
  }

 private:
  [[noreturn]] static void damaged() { fail("its header is truncated or damaged"); }

  std::uint64_t big_endian(int bytes) {
    std::uint64_t value = 0;
    for (; bytes > 0; --bytes) value = value << 8 | static_cast<std::uint8_t>(input_.get());
    if (!input_) damaged();
    return value;
  }
  std::uint64_t count() { return big_endian(version_ == 5 ? 8 : 4); }
  std::uint64_t list() {
    big_endian(4);  // Its tag.
    return count();
  }
  Number type_size() {
    const std::uint64_t type = big_endian(4);
    if (type == 0 || type >= kTypeSizes.size()) damaged();
    return kTypeSizes[type];
  }

  void skip(Number bytes) {
    if (bytes > file_size_) damaged();
    input_.ignore(static_cast<std::streamsize>(padded(bytes)));
  }
  void skip_attributes() {
    for (std::uint64_t left = list(); left > 0; --left) {
      skip(count());
      const Number size = type_size();
      skip(size * count());
    }
  }

  Placed variable() {
    Placed placed{.bytes = 1};
    skip(count());
    for (std::uint64_t left = count(); left > 0; --left) {
      const std::uint64_t dimension = count();
      if (dimension >= dimensions_.size()) damaged();
      placed.has_records |= dimensions_[dimension] == 0;
      placed.bytes *= std::max<std::uint64_t>(dimensions_[dimension], 1);
    }
    skip_attributes();
    placed.bytes *= type_size();
    count();  // Its size again, which overflows in large files.
    placed.begin = big_endian(version_ == 1 ? 4 : 8);
    return placed;
  }

  std::istream& input_;
  std::uintmax_t file_size_;
  int version_;
  std::vector<std::uint64_t> dimensions_;
};

}  // namespace

void check_classic_length(const Path& file) {
  std::ifstream input(file, std::ios::binary);
  std::array<char, 4> magic{};
  if (!input.read(magic.data(), magic.size()) || std::string_view(magic.data(), 3) != "CDF") return;
  const std::uintmax_t size = std::filesystem::file_size(file);
  const Number needed = Header(input, size, magic[3]).end_of_data();
  if (size < needed)
    fail("it is truncated: it has {} bytes, and its header describes {:.0f}. Copy it again", size,
         needed);
}

}  // namespace tarn::files
