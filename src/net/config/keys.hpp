// The secrets that nodes and clients prove to each other.
//
// Nodes share one key. A client's key is derived from it, one way, so nodes keep no table of keys
// and no client can pose as a node or as another user.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>

#include "base/status.hpp"

namespace tarn::config {

using Secret = std::array<std::uint8_t, 32>;

inline constexpr std::size_t kMaxUserName = 32;

struct NodeKey {
  Secret secret{};
  // If the key was made when stores were adopted, the founding that they were given. Otherwise 0.
  std::int64_t founding = 0;
  bool ends_shares = false;  // Whether those stores' shares end when they first serve.
};

struct ClientKey {
  std::string user;              // Empty for the operator.
  std::uint32_t generation = 0;  // Raised to give a user a new key once the old one is revoked.
  Secret secret{};
};

// Fills `out` with bytes fit for keys.
void fill_random(std::span<std::uint8_t> out);

// HMAC-SHA-256 of `message`. Different purposes give unrelated results.
Secret derive(const Secret& secret, std::string_view purpose, std::string_view message);

NodeKey make_node_key();

// Fails with kInvalid unless `user` is at most kMaxUserName letters, digits and "._-@".
Result<ClientKey> make_client_key(const NodeKey& node_key, std::string user,
                                  std::uint32_t generation);

// Fail with kNotFound, kIo or kInvalid, naming the file.
Result<NodeKey> read_node_key(const std::filesystem::path& file);
Result<ClientKey> read_client_key(const std::filesystem::path& file);

// Replace the file atomically and durably. Only its owner can read it.
Status write_key(const std::filesystem::path& file, const NodeKey& key);
Status write_key(const std::filesystem::path& file, const ClientKey& key);

}  // namespace tarn::config
