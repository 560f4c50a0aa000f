tarn_part(net tarn_base tarn_config OpenSSL::SSL absl::node_hash_map)
