#include "inputs.hpp"

#include <netcdf.h>

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <random>

namespace tarn::bench {
namespace {

using Extents = std::array<std::uint32_t, kMaxRank>;

template <class T, class Make>
Block block_of(const Extents& extents, Make make) {
  const codec::BlockShape shape{element_type_of<T>, extents};
  std::vector<T> values(shape.elements());
  for (std::size_t i = 0; i < values.size(); ++i) values[i] = static_cast<T>(make(i));
  return {shape, Buffer::adopt(std::move(values))};
}

// A patch of the nightly run's field: a gradient plus noise, under repeated diffusion.
class Field {
 public:
  explicit Field(std::mt19937_64& random) : values_(kLevels * kSide * kSide) {
    std::uniform_real_distribution<double> noise(0, 10);
    for (std::size_t i = 0; i < values_.size(); ++i) {
      const int level = static_cast<int>(i / kSide / kSide);
      values_[i] =
          275.0 - 2.0 * level - 30.0 * static_cast<int>(i / kSide % kSide) / 1280 + noise(random);
    }
  }

  void sweep() {
    std::vector<double> next;
    next.reserve(values_.size());
    for (int l = 0; l < kLevels; ++l) {
      for (int y = 0; y < kSide; ++y) {
        for (int x = 0; x < kSide; ++x) {
          next.push_back(
              0.5 * at(l, y, x) +
              0.1 * ((at(l, y, x - 1) + at(l, y, x + 1)) + (at(l, y - 1, x) + at(l, y + 1, x))) +
              0.05 * (at(l - 1, y, x) + at(l + 1, y, x)));
        }
      }
    }
    values_ = std::move(next);
  }

  std::vector<Block> blocks() const {
    std::vector<Block> blocks;
    for (const int y : {32, 96}) {
      for (const int x : {32, 96}) {
        blocks.push_back(block_of<double>({1, kLevels, 64, 64}, [&](int i) {
          return at(i / 4096, y + i / 64 % 64, x + i % 64);
        }));
      }
    }
    return blocks;
  }

 private:
  static constexpr int kLevels = 32;
  static constexpr int kSide = 192;

  double at(int level, int y, int x) const {
    return values_[(std::clamp(level, 0, kLevels - 1) * kSide + std::clamp(y, 0, kSide - 1)) *
                       kSide +
                   std::clamp(x, 0, kSide - 1)];
  }

  std::vector<double> values_;
};

void check(int status) {
  if (status != NC_NOERR) throw std::runtime_error(nc_strerror(status));
}

template <class Float>
std::vector<Block> read_blocks(int file, int variable, const Extents& extents) {
  const auto attribute = [&](const char* name, double value) {
    nc_get_att_double(file, variable, name, &value);
    return value;
  };
  const auto scale = static_cast<Float>(attribute("scale_factor", 1));
  const auto offset = static_cast<Float>(attribute("add_offset", 0));
  const double fill = attribute("_FillValue", NAN);

  Extents most = extents;
  const auto bytes = [&] { return codec::BlockShape{element_type_of<Float>, most}.bytes(); };
  while (bytes() > std::size_t{1} << 20) {
    std::uint32_t& longest = *std::ranges::max_element(most);
    longest = (longest + 1) / 2;
  }
  int rank = 0;
  check(nc_inq_varndims(file, variable, &rank));
  std::vector<Block> blocks;
  for (std::array<std::size_t, kMaxRank> corner{}; corner[0] < extents[0];) {
    Extents box{};
    std::array<std::size_t, kMaxRank> counts{};
    for (int axis = 0; axis < kMaxRank; ++axis) {
      counts[axis] = box[axis] = std::min<std::size_t>(most[axis], extents[axis] - corner[axis]);
    }
    std::vector<double> stored(codec::BlockShape{.extents = box}.elements());
    check(nc_get_vara_double(file, variable, &corner[kMaxRank - rank], &counts[kMaxRank - rank],
                             stored.data()));
    blocks.push_back(block_of<Float>(box, [&](std::size_t i) {
      return stored[i] == fill ? NAN : static_cast<Float>(stored[i]) * scale + offset;
    }));
    int axis = kMaxRank - 1;
    while ((corner[axis] += most[axis]) >= extents[axis] && axis > 0) corner[axis--] = 0;
  }
  return blocks;
}

}  // namespace

std::vector<Input> synthetic_inputs() {
  std::mt19937_64 random(1);
  std::vector<Input> inputs;
  Field field(random);
  for (int sweeps = 0; sweeps <= 80; ++sweeps) {
    if (sweeps % 20 == 0)
      inputs.push_back({fmt::format("field, {} sweeps", sweeps), field.blocks()});
    field.sweep();
  }
  const Extents row{1, 1, 1, 1 << 17};
  std::uniform_real_distribution<double> unit;
  std::normal_distribution<double> normal;
  std::poisson_distribution<int> counts(8);
  const auto add = [&](const char* name, const Block& block) { inputs.push_back({name, {block}}); };
  add("noisy differences", block_of<double>(row, [&](std::size_t) {
        return 220 + 60 * unit(random) - (215 + 64 * unit(random));
      }));
  add("normal float64", block_of<double>(row, [&](std::size_t) { return normal(random); }));
  add("int64 counts",
      block_of<std::int64_t>({1, 1, 256, 512}, [&](std::size_t) { return counts(random); }));
  add("sparse int32",
      block_of<std::int32_t>(row, [&](std::size_t) { return random() % 100 == 0 ? random() : 0; }));
  add("random bits", block_of<std::uint64_t>(row, [&](std::size_t) { return random(); }));
  add("constant", block_of<double>(row, [](std::size_t) { return 273.15; }));
  return inputs;
}

Input netcdf_input(const std::string& path, const std::string& name) {
  int file = 0;
  int variable = 0;
  int rank = 0;
  nc_type type = 0;
  std::array<int, NC_MAX_VAR_DIMS> dimensions{};
  check(nc_open(path.c_str(), NC_NOWRITE, &file));
  check(nc_inq_varid(file, name.c_str(), &variable));
  check(nc_inq_var(file, variable, nullptr, &type, &rank, dimensions.data(), nullptr));
  if (rank < 1 || rank > kMaxRank) throw std::runtime_error("the rank must be from 1 to 4");
  nc_inq_atttype(file, variable, "scale_factor", &type);
  Extents extents{1, 1, 1, 1};
  for (int axis = 0; axis < rank; ++axis) {
    std::size_t length = 0;
    check(nc_inq_dimlen(file, dimensions[axis], &length));
    extents[kMaxRank - rank + axis] = length;
  }
  Input input{std::filesystem::path(path).stem().string().substr(0, 18),
              type == NC_FLOAT ? read_blocks<float>(file, variable, extents)
                               : read_blocks<double>(file, variable, extents)};
  input.is_endless = false;
  nc_close(file);
  return input;
}

}  // namespace tarn::bench
