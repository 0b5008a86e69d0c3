# Secrets
