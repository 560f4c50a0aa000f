# Bounding what users keep outside arrays
