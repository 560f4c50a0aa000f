tarn_part(base fmt::fmt spdlog::spdlog PkgConfig::xxhash Threads::Threads absl::flat_hash_map
          absl::flat_hash_set absl::btree absl::inlined_vector)
target_compile_definitions(tarn_base PUBLIC TARN_VERSION="${PROJECT_VERSION}")
