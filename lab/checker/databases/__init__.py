"""Checks what is promised about PostgreSQL and MariaDB, against audit triggers of its own."""
