tarn_part(net tarn_base tarn_config tarn_os OpenSSL::SSL absl::node_hash_map)
