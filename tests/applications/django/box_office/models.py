from django.conf import settings
from django.db import models


class Train(models.Model):
    name = models.CharField(max_length=80, unique=True)
    sold = models.PositiveIntegerField(default=0)


class Booking(models.Model):
    train = models.ForeignKey(Train, models.CASCADE)
    passenger = models.ForeignKey(settings.AUTH_USER_MODEL, models.CASCADE)
    seat = models.IntegerField()
    extras = models.JSONField(default=dict)

    class Meta:
        constraints = [models.UniqueConstraint(fields=["train", "seat"], name="sold_once")]
        indexes = [models.Index(fields=["seat"], name="by_seat")]
