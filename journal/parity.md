# Parity
