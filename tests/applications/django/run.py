"""A Django project with the stock admin and login, migrated through one member and used on two."""

import sys
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import django
from django.conf import settings


def database(url):
    url = urlsplit(url)
    return {
        "ENGINE": "django.db.backends.postgresql",
        "HOST": url.hostname,
        "PORT": url.port,
        "USER": url.username,
        "PASSWORD": url.password,
        "NAME": url.path[1:],
        "OPTIONS": {"options": "-c interlock.consistency=synchronized"},
    }


CONTRIB = ["admin", "auth", "contenttypes", "messages", "postgres", "sessions"]
settings.configure(
    DATABASES={"default": database(sys.argv[1]), "other": database(sys.argv[2])},
    INSTALLED_APPS=[f"django.contrib.{name}" for name in CONTRIB] + ["box_office"],
    MIDDLEWARE=[
        "django.contrib.sessions.middleware.SessionMiddleware",
        "django.contrib.auth.middleware.AuthenticationMiddleware",
        "django.contrib.messages.middleware.MessageMiddleware",
    ],
    TEMPLATES=[
        {
            "BACKEND": "django.template.backends.django.DjangoTemplates",
            "APP_DIRS": True,
            "OPTIONS": {"context_processors": ["django.contrib.auth.context_processors.auth"]},
        }
    ],
    ALLOWED_HOSTS=["testserver"],
    ROOT_URLCONF=__name__,
    SECRET_KEY="only for this test",
    STATIC_URL="/static/",
    TIME_ZONE="Europe/London",
    USE_TZ=True,
)
django.setup()

from box_office.models import Booking, Train
from django.contrib import admin
from django.contrib.auth.models import User
from django.core.management import call_command
from django.db import IntegrityError, OperationalError, transaction
from django.test import Client
from django.urls import path

admin.site.register(Train)
urlpatterns = [path("admin/", admin.site.urls)]


def book(member):
    while True:
        try:
            with transaction.atomic(using=member):
                train = Train.objects.using(member).select_for_update().get(name="Dawn")
                train.sold += 1
                train.save()
                return train.booking_set.create(passenger_id=ann.id, seat=train.sold)
        except OperationalError as error:
            if error.__cause__.pgcode != "40001":
                raise


call_command("migrate", skip_checks=True)
call_command("migrate", database="other", check_unapplied=True, skip_checks=True)

ann = User.objects.db_manager("other").create_superuser("ann", password="secret")
browser = Client()
assert browser.post("/admin/login/", {"username": "ann", "password": "secret"}).status_code == 302
assert browser.post("/admin/box_office/train/add/", {"name": "Dusk", "sold": 0}).status_code == 302
assert b"Train object" in browser.get("/admin/box_office/train/").content

with ThreadPoolExecutor(6) as pool:
    first, *_ = pool.map(book, ["default", "other"] * 20)
# Outside a transaction, this reads through a cursor WITH HOLD.
assert [b.seat for b in Booking.objects.order_by("seat").iterator(7)] == list(range(1, 41))

# Django's foreign keys are deferred, so the second of these fails at COMMIT.
for train, seat in (first.train_id, first.seat), (-1, 1):
    try:
        with transaction.atomic():
            Booking.objects.create(train_id=train, passenger_id=ann.id, seat=seat)
        raise AssertionError("a constraint did not hold")
    except IntegrityError:
        pass

dusk, created = Train.objects.using("other").get_or_create(name="Dusk")
assert not created
Booking.objects.bulk_create(Booking(train_id=dusk.id, passenger_id=ann.id, seat=n) for n in range(500))
assert dusk.delete()[0] == 501

call_command("migrate", "box_office", "zero", database="other", skip_checks=True)
call_command("migrate", skip_checks=True)
call_command("flush", interactive=False)
assert not User.objects.using("other").exists()
print("ok")
