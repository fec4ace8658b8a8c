"""Measurements of new classes, quality figures, the import guard and the defect list."""
