add_subdirectory(record)
add_subdirectory(caller)
add_subdirectory(copying)
add_subdirectory(growing)

tarn_part(faults tarn_fault_record tarn_net tarn_blocks tarn_test_support
          nlohmann_json::nlohmann_json)
add_dependencies(tarn_faults fault-caller fault-check fault-copier fault-grower)

add_subdirectory(programs)
add_subdirectory(runs)
if(TARN_PYTHON)
  add_subdirectory(graphs)
endif()
