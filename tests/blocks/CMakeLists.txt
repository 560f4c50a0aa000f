tarn_test(blocks tarn_blocks)
