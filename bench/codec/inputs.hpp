// The data on which the codec is measured.
#pragma once

#include <string>
#include <vector>

#include "base/codec/codec.hpp"

namespace tarn::bench {

struct Block {
  codec::BlockShape shape;
  Buffer values;
};

struct Input {
  std::string name;
  std::vector<Block> blocks;
  bool is_endless = true;  // Whether a real array would have many more blocks like these.
};

std::vector<Input> synthetic_inputs();

// A NetCDF variable, unpacked, with NaN for missing values, and cut into blocks of up to 1 MiB.
Input netcdf_input(const std::string& file, const std::string& variable);

}  // namespace tarn::bench
